# After a restore, `TorchAdapter` paired the old body with a later head

**Found by** an independent tester (a model) of the clients, as a lead from reading.

**Symptom.** With a backup of the first of three syncs, a restart silently had the shared layers of upload 1 and the personal head of upload 3. A checkpoint from just before the third sync was replaced by the model of the first.

**Cause.** The adapter took the cloud model for the result of its last sync.

**Fix.** `local-tensors.pt` names its upload's sequence; for an older file the acknowledged sequence stands in. If the model is older, checkpoints since the model's upload are kept. If none supplies
the shared parameters that fit the head, the constructor raises, and `keep_module` decides. Local buffers and JAX's counters raise nothing: the later ones are simply kept.

I did not load the lost model from the client's cache. It would undo an erasure, or a restore that was meant to remove bad training, without a word.

**Cost.** A program with local parameters that starts between such a restore and its next sync needs `keep_module=False` or a checkpoint.

**Test.** `tests/client/test_torch_restored_federation.py`.
