# `fedaghn` ignored new parameters

**Found by** an independent tester (a model) who tested the weights.

**Symptom.** After a change of `p` from 0.05 to 4, every client that had synced kept the self weight 0.0476.

**Cause.** The learned `p` and `q` in a profile always replaced the settings.

**Fix.** The state records the three parameters under which it was learned, and starts again from the settings when they differ. A state of an earlier release has no such record, so it starts again once, [unless the parameters are the defaults](upgrade-resets-fedaghn.md).

**Test.** `test_new_parameters_apply_to_clients_that_have_synced`.
