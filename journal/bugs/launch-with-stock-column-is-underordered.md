# Zeros before a launch counted as demand

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** With a row for each product and day, and a `stockout` of 0 or today's stock on every row, a product that had sold 10 a day for five days was ordered at 4 to 8 units for 70. Release 0.3.0 was right.

**Cause.** The [fix for stocked zeros](stocked-zeros-before-first-sale-ignored.md) believed any number of them.

**Fix.** They are not observed if a constant demand would put all purchases after them with a probability below 2%. A day with a sale is one purchase, or more if the product has since averaged over three units a day, so one sale after months in stock is still a slow product.
My first rule counted any three units as a purchase, and the earlier bug's reproduction failed again, with six units three days ago (`test_stock_is_judged_by_the_sales`).

**Cost.** A first sale of about six units or more after months in stock looks like a launch until enough days without one follow, as in 0.3.0. Later zeros under stated stock remain demand, as documented, even if that statement is only a column's default.

**Test.** `test_stated_stock_before_a_launch_is_no_demand`.
