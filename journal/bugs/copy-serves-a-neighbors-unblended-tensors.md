# A copy serves a neighbor's integer tensors

**Found by** an independent tester (a model) of the models' lifecycle.

**Symptom.** With `--allow-expired`, a client whose own upload has expired gets `product_ids=[111 111 111]`, the exact tensor of its neighbor. The store agent then fails on the foreign tensors.

**Cause.** A blend copies the tensors that are not floating-point, and its shape, from its first input. `plan_copy` left the first input out like any other, which promoted a third client's upload. An erasure or a revocation did the same to a model from `--like`.

**Fix.** If the first input is left out, and the federation has such tensors or several shapes, the client gets the initial parameters, reported as inexact. In other federations the order of the inputs has no effect on the model, so the remaining inputs are still blended: the initial parameters would only lose what the neighbors know. Filling the integer tensors from the initial parameters would give a model that its lineage does not reproduce.

**Cost.** Such a client starts from the initial parameters.

**Test.** `test_another_clients_unblended_tensors_are_never_served`.
