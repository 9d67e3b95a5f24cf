# With `keep_module`, the adapter only logged what it lost

**Found by** the review of the known issues of 0.5.0.

**Symptom.** `keep_module=False` replaced a newer checkpoint, and load hooks were skipped, with a log line.

**Cause.** Only programs that might predate 0.5.0 got an error.

**Fix.** Every program gets it, with the remedy. A checkpoint of the last result of `fit` is exempt, since `fit.bin` has it. The cost: such programs need a new argument. A value that is derived through a closure is still missed.

**Test.** `test_newer_checkpoint_that_keep_module_false_replaces_is_reported`, `test_set_extra_state_that_a_sync_skips_is_reported`.
