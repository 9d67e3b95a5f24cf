# An erasure does not reach the source of a move (open)

**Found by** an independent tester (a model) who tested an operator's first month with default settings.

**Symptom.** `client erase` in the destination exited with 0, and the source, which keeps running for its redirect, still served the upload to its owner.

**Cause.** The move leaves the source's copy, and the destination has neither its address nor a credential for it.

**Fix.** None yet. Deleting the copy at the end of the move removes the only fallback for a destination without an archive. Refusing the download there would
hide the bytes without erasing them. Letting the source follow the destination's chain works only with a shared archive. The move's last line and the manual say
to delete the copy.

**Test.** `test_erasure_reaches_the_source_of_a_move` in `tests/transfer/test_open_limits.py` is expected to fail.
