# A pair merged again after the data of one had changed

**Found by** an independent tester (a model) of the weights. [The fix for a broken peer](broken-only-peer-gets-half-the-weight.md) caused it, together with the noise level from near candidates.

**Symptom.** The pair separated, and was averaged again 30 to 50 syncs later: RMSE 0.25, against 0.114 alone and with 0.5.0.

**Cause.** The client's noise grew by a tenth for each upload of its distant peer, so any lasting difference became noise.

**Fix.** That growth is removed. If the client's own data becomes noisier, its update is large, which lifts the bound anyway.

**Measured** on 40 fleets that chose nothing: from 1.53 to 1.03 times the RMSE alone (0.5.0: 1.26).
I found no cost in pairs whose noise rises, that start from the same rows, or of which one is offline for long.

**Tests.** `test_pair_stays_separate_after_the_data_of_one_has_changed`, and `test_pair_stays_pooled_after_the_noise_of_both_has_risen` as its control.
