# A short promotion lost its lift in an export without zeros

**Found by** an independent tester (a model) who retested the store agent.

**Symptom.** 0.57 units a day for 2.4. Release 0.3.0 got this case right, and [promotions without an effect](promotion-of-slow-product-inflates-order.md) wrong.

**Cause.** A day without a row took the offer of the nearest row. That is unbiased only if promoted and regular days are equally likely to have no sale.

**Fix.** The export does not say how many promoted days had no sale, but the days with one do: for Poisson purchases, their mean units give the rate.
`unknown_offers.py` estimates each product's lift from that, shrunk toward the store's, and keeps as many promoted zeros as the lift implies. Those between two promoted
rows are kept first. Without a lift the old rule is unchanged.

Units alone mistake "3 for 2" for a twelvefold frequency. So the lifts are lowered until they also explain how often the day after a promoted sale has a sale.
That evidence exists only if promotions last. [Bundles on single days](one-day-bundles-overestimated.md) need other evidence. I rejected fractional promotions on paper: a day with a sale would be fully promoted and a zero partly, which is a bias of its own.

**Test.** `test_one_day_promotion_of_a_slow_product_keeps_its_lift`, and `test_lift_in_an_export_without_zeros_is_that_of_the_sales` for five other kinds.
