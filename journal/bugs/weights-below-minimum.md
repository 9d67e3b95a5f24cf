# Weights below 0.001 were served

**Found by** an independent tester (a model) who tested the weights.

**Symptom.** 10 of 240 lineages had a weight below the documented minimum.

**Cause.** The minimum was applied before the two bounds that lower the neighbors' sum.

**Fix.** It is applied again after them, and the client keeps what is dropped.

**Test.** `test_no_weight_is_below_a_thousandth`.
