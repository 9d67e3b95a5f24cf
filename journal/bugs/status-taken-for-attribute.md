# Cancelled rows counted because their status passed for a product group

**Found by** an independent tester (a model) who rechecked the latest fixes.

**Symptom.** With unlisted words for invoiced, open (the last ten days) and cancelled (3 of 40 products), the order was about 145 units for 70, without a question.

**Cause.** The [exception for regrouped products](regrouped-product-stops-store.md) assumed that only one status holds for a week, and ignored the tenth of the products that alternate, which had the cancelled rows.

**Fix.** The exception is narrower: no product may alternate, three in four must have a single value throughout, and two values must each be such a product's value on seven days.

**Cost.** A product that returns to its former group, or a change of over a quarter of the products, is a needless question (`test_product_that_returns_to_its_group_needs_no_question`, an expected failure).

**Test.** `test_status_that_holds_for_days_is_no_attribute`.
