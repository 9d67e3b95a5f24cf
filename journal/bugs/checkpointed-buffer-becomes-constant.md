# A buffer from a checkpoint became a constant

**Found by** an independent tester (a model) of the clients.

**Symptom.** A normalizer's center was fitted once, and the program restarted from a checkpoint before its next sync. A later start without a checkpoint reset the center.

**Cause.** The values that the constructor saw were taken for those that the program creates at each start.

**Fix.** A buffer from a checkpoint counts as trained if it differs from that of the program's first start. My first attempt failed the test: before the first sync no hook recorded local buffers, so the checkpoint
was not recognized.

**Test.** `tests/client/test_torch_unknown_values.py`: `test_buffer_from_a_checkpoint_is_no_constant`.
