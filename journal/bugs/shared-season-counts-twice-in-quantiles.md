# A shared season counted twice in a young store's quantiles

**Found by** an independent tester (a model) of the store agent's fixes.

**Symptom.** In a falling season, the median was 0.82 times the demand and the 80% quantile 0.92, beside a mean of 0.98. They are now 0.96 and 1.05. No release had the bug.

**Cause.** Since [the fix of the quantiles' bound](order-quantiles-escape-influence-bound.md), the errors are those of the store's own forecast, which lags a season. They were added to the shared mean, which does not lag.

**Fix.** The past forecasts are scaled by the median of three numbers: 1, their bias, and the ratio of the current mean to the own forecast. So only the bias that the mean already corrects is removed.

It failed at a season's turn, and [has been replaced](quantiles-repeat-past-bias.md).

**Rejected.** Centering the errors would also remove a bias that the mean still has, as in a growing store, and the skew of slow sellers' square roots. It was not tried.

**Cost.** One more prediction for each order. The factor is one for the whole store, so products with opposite seasons are not corrected. The coverage on real chains was not measured again.

**Test.** `test_shared_season_counts_once_in_the_quantiles_of_a_young_store`.
