# Under ghost clipping the proximal gradient depended on private samples

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** It was scaled by the sum of the clipping factors, and added after the noise.

**Cause.** The gradient of the last backward pass was recorded, and ghost clipping weights its second pass.

**Fix.** For a parameter with Opacus's `_norm_sample`, the step hook computes `proximal_weight * (parameter - cloud)` itself. The other modes keep the recorded gradient, which has the program's own loss factor. The suspicion that accumulation should add the gradients was dropped by reading: Opacus averages over the accumulated batches.

**Test.** `test_proximal_gradient_under_ghost_clipping_depends_on_no_sample`.
