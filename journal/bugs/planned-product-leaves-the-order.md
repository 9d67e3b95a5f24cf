# A planned product left the order before its first sale

**Found by** the work on the opening day's export.

**Symptom.** On the day after the opening, a product with a plan row and no sale had no order line.

**Cause.** The reader and `exclude_running_periods` each dropped plan rows that were older than the last sale.

**Fix.** Both keep them for a product that has only plan rows with prices, none older than 28 days. Its days since the plan count as 0 units sold.

**Rejected.** Keeping the state `new` would order a typical product's demand for one that has sold nothing for days. A late delivery has the same rows, and needs a new plan row or `--on-sale-from`.

**Tests.** `test_planned_product_stays_in_the_order_until_its_first_sale`, `test_planned_product_without_a_sale_has_a_low_order`.
