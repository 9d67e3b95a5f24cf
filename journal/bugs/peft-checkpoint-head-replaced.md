# The head of a newer PEFT checkpoint was replaced

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** The restart had the checkpoint's LoRA matrices with the last sync's head.

**Cause.** One digest covered all local tensors, including running statistics that such a checkpoint omits.

**Fix.** Each tensor has its own digest. See [Restoring a module](../adapter-restarts.md).

**Test.** `test_checkpoint_without_the_buffers_keeps_its_parameters`.
