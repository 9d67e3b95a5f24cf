# The 95% quantile was below the mean after an opening peak

**Found by** an independent tester (a model) of the store agent's fixes.

**Symptom.** A store of 42 days, whose demand had fallen to a third, got a 95% quantile of 122 for a demand of 140 (0.5.0: 139).

**Cause and fix.** All past errors were negative, and were added to a mean that had followed the fall. See [the bias of short histories](quantiles-repeat-past-bias.md).

**Test.** `test_high_quantile_after_a_faded_opening_peak_covers_the_demand`.
