# The first sales of a returned product were taken for bulk sales

**Found by** an independent tester (a model) of the clients, who upgraded a fleet of 0.3.0 agents on M5. Release 0.3.0 ordered rightly.

**Symptom.** A product sold 20 units a day, nothing for 100 days, and then 3, 20 and 20. It was `discontinued`, with an order of 0 for a demand of 140.

**Cause.** Against the zeros of the break, the two whole days were bulk sales, unless the product had sold a year earlier. The remaining 3 units then passed for [leftovers](leftover-relists-product.md).

**Fix.** After zeros that chance does not explain, a bulk sale must also be four times the mean of the last 91 days on sale (2.5 times that of 26 weeks). The order is now 143.
For 21 sampled daily M5 forecasts within a week after such a sale, the untrained model's summed error falls from 386 to 275 units. For 6 weekly ones it is 69 instead of 67.

**Cost.** One more pass over the history of the products with a peak. A product that returns with a few units, and then over four times its earlier demand, still waits until the third such day, since a clearance of leftovers has the same rows.

**Test.** `test_earlier_demand_after_a_break_is_no_bulk_sale`, and for the limit `test_bulk_sale_after_a_break_is_left_out`.
