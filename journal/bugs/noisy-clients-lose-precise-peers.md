# Noisy clients lose the precise peers of their group

**Found by** an independent tester (a model) who checked [the fixes of the weights](estimates-from-unrelated-clients.md), which caused it. **Open.**

**Symptom.** Three groups have two clients with label noise 0.2 and two with 1.0. After 15 syncs the noisy ones have a squared parameter error of 0.17 in the mean of 12 seeds, against 0.08 with 0.5.0.
By sync 40 they lose those peers with 0.5.0 too.

**Cause.** The tester traced it to `noise_radius`: the noisy client's near candidates are mostly the two precise ones.

**Test.** `test_noisy_clients_keep_their_precise_peers` in `tests/attention/test_unequal_peers.py` is an expected failure.
