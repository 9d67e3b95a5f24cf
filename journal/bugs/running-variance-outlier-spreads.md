# One client's running variance ruined all its neighbors

**Found by** an independent tester (a model) who tested the weights.

**Symptom.** One row with a missing-value code gave a client a `running_var` of 1e15. Eleven others got 1e14 and predicted a constant from then on.

**Cause.** Running statistics were blended but not compared. They cannot be in the sketch, since they would dominate it.

**Fix.** A profile holds 128 logarithmic levels: the largest mean or standard deviation of each group of channels. Under every rule, a candidate is dropped if one of its layers has, in the mean
over the groups, 4 times the variance of both the client and the median candidate. The median is needed because a new client's statistics are often small. A channel may also vary as much
as the rest of its layer, since some are constant at most clients.

**Limits.** A smaller outlier still passes, and so does one that was uploaded before the upgrade, until that client syncs again. Of two clients, the one with far smaller statistics gets no neighbor.

**Test.** `test_outlier_in_the_running_statistics_is_no_neighbor`.
