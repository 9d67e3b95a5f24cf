# A client that started from a cloud model counted as large

**Found by** an independent tester (a model) who tested the weights.

**Symptom.** After `--like`, the smallest of 21 clients had 0.15 to 0.22 of everybody's weight, and the fleet four times the squared error.

**Cause.** Sizes are estimated from first uploads, on the premise that those contain no blend. This one was the fleet's converged model.

**Fix.** A first upload stores no direction if it is near and has more of the nearest candidate's blend than one pass at that candidate's rate can learn. It then has [the median size](missing-directions-remove-neighbors.md). This needs no flag, so it also covers parameters that were copied by hand.

**Failed attempt.** Without the condition that it is near, late large clients among tiny ones lost their direction too. The consensus then fell below its bound, and one generated fleet had 1.55 times its earlier error (`test_large_client_that_joins_small_ones_keeps_its_direction`).

**Limits.** A large client that brings a trained model to a slowly training fleet gets the median size too, unless its size is stated. A direction that 0.5.0 has stored for such a client stays, and stating any size replaces the estimates.

**Test.** `test_client_that_starts_from_a_cloud_model_does_not_count_as_large` in `tests/attention/test_independence.py`.

The common cause and the cost of all these fixes are in [estimates from unrelated clients](estimates-from-unrelated-clients.md).
