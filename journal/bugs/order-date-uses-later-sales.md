# Sales after `--order-date` listed a product

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** A product that first sold 18 days after the order date was ordered as new.

**Cause.** Later sales became plan rows.

**Fix.** They are dropped, and so is the week that holds the order date. [The explanation](young-weekly-store-orders-sevenfold.md#one-place-decides)
covers the other bugs of this cause.

**Test.** `test_sales_after_the_order_date_list_no_product`, `test_order_date_within_a_week_hides_that_week`.
