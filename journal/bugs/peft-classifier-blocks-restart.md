# The standard PEFT classifier raised at every restart

**Found by** an independent tester (a model) who reviewed the client's fixes. Release 0.3.0 did not have this bug.

**Symptom.** `TorchAdapter` refused `classifier.original_module.weight`, which "was frozen with other values".

**Cause.** The [check of frozen layers](adapter-restarts.md) covered PEFT's unused copy of a new head, which is random at each start.

**Fix.** The original inside a `ModulesToSaveWrapper` is not compared. Saving small frozen parameters instead was rejected, since it would silently undo
a deliberate change of a backbone.

**Test.** `test_unused_copy_of_a_head_that_peft_saves_does_not_block_a_restart`.
