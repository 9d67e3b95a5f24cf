# `--like` before `resume` copies an outdated client

**Found by** an independent tester (a model) who ran an operator's procedures, by reading.

**Symptom.** The source had changed its partition after the backup. The new client was put into the old partition, with a model from there. A source that was revoked or erased
since was accepted too.

**Cause.** The checks read the suspended copy, which lacks those changes until `resume`.

**Fix.** The node and the command refuse a first model during a suspension. Repeating the source's changes first would apply erasures that the operator has not confirmed yet.

**Test.** `test_first_model_is_not_copied_before_the_resumption` in `tests/transfer/test_suspended_copies.py`.

**Cost.** The command must follow `resume`.
