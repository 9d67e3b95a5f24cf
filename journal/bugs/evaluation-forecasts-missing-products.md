# The evaluation expected missing products to sell as usual

**Found by** a developer (a model) who measured the published figures again, beside 0.3.0.

**Symptom.** On M5, every method had a `total_error` of about 34% and fedkin a bias of +9%, where 0.3.0 had 29.5% and none. Orders were not affected.

**Cause.** To keep held-out sales out of the history, `mask_as_of` marked a long run of zeros before an origin as unobserved. The forecast of expected sales needs that run to lower its availability,
so it predicted the full demand, and was scored against the held-out zeros.

**Fix.** Those zeros are always observed in an evaluation, which does not depend on later sales either. The untrained model's summed error on M5 is now within 0.1% of 0.3.0's.
Sold-out periods before an origin are never observed there, since held-out sales had decided which of them kept their units.

**Test.** `test_product_that_is_missing_at_the_origin_is_not_expected_to_sell_as_usual`, `test_held_out_sales_decide_no_sold_out_day_before_them`.

The [results](../../docs/forecasting.md#results) were measured after this fix, with `run_window` for each window of `fedkin evaluate`. The weekly files hold the complete weeks, with mean prices and promotions.
Weekly Favorita's first holidays have 14.3% against 10.6% in 0.3.0, and had 14.9% at commit 6ea3d8a. I did not trace that; FedAvg went from 13.1 to 12.7%.
