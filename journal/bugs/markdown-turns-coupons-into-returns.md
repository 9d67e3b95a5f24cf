# One markdown turned all of a product's coupons into returns

**Found by** an independent tester (a model) of the store agent.

**Symptom.** One sale at half price lowered a total of 81 units to 61. With more coupon rows than sale rows, it was 60 for 100. Neither had a warning.

**Cause.** A [coupon](coupon-counts-as-return.md) had to be under half of the product's lowest price ever, and of a median that included the coupons.

**Fix.** It is compared with the median price of the sales. A small amount stays a refund if at least as many units were sold at that price. A reversed coupon has 0 units too.

**Cost.** An unlabeled refund of a deep markdown counts as a coupon if the file lacks its sale.

**Test.** `test_other_prices_do_not_make_a_coupon_a_return`.
