# Inputs without a stored direction lost their weight

**Found by** an independent tester (a model) who tested the weights.

**Symptom.** After a change from `fedamp`, or an upgrade from 0.3.0, clients got 3 to 7 inputs instead of 15 for one pass.

**Cause.** A missing direction is all zeros, which counted as no agreement. The few inputs with a direction then seemed far above the median.

**Fix.** Inputs without a direction are left out of the scores, and have the median size.

**Test.** `test_inputs_without_a_direction_keep_their_weight` in `tests/attention/test_independence.py`.

The common cause and the cost of all these fixes are in [estimates from unrelated clients](estimates-from-unrelated-clients.md).
