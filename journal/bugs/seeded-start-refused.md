# A seeded program could not restart with another thread count

**Found by** an independent tester (a model) of the client library's fixes.

**Symptom.** A module from `orthogonal_` with a fixed seed got "may be trained", without any checkpoint.

**Cause.** The QR decomposition rounds differently, and the [rule for a start with the initial parameters](unrecorded-checkpoint-still-overwritten.md) took any correlated difference for training.

**Fix.** A parameter that differs from the first start's by under 0.01% of its norm is no evidence.

**Cost.** A checkpoint without a record that is that close to the first start is replaced.

**Test.** `test_seeded_start_with_other_rounding_errors_is_replaced`.
