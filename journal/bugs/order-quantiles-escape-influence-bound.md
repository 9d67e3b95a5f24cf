# Another store could move the quantiles beyond the bound

**Found by** an independent tester (a model) of the store agent.

**Symptom.** A season table that was wrong on past dates only raised another store's `units_95` by 52%, while `mean_units` held.

**Cause.** The quantiles were calibrated on the past errors of the shared model, which no bound and no held-out day checks.

**Fix.** They are calibrated on the errors and the noise of the store's own forecast, and placed around the bounded mean. Shared levels can only narrow a new product's range. Nothing needs clipping.

**Cost.** Where the shared model is much better than the own one, the quantiles are wider than needed. [The coverage on real chains](forecast-fixes-on-real-chains.md) was measured.

**A bug of the fix.** Past errors were grouped by their forecast. After a peak in a store of 60 days, the current forecast fell into the group of the dates before the peak, and the median was 2.2 times the demand beside a mean of 1.6. The trained network's fit of those dates had hidden that. Groups are now by the product's current level, which gives 1.5.

**Test.** `test_no_parameters_move_a_quantile_beyond_the_bound`, `test_median_after_the_peak_of_a_young_store_is_not_above_the_mean`.
