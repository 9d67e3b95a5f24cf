# A deletion that never arrived is reported as a rollback

**Found by** an independent tester (a model) who tested an operator's first month with default settings.

**Symptom.** After an interrupted or forbidden `federation delete`, every backup failed, the status said ROLLED BACK, and the advised `resume` suspended the
healthy federation.

**Cause.** One flag stood for a requested deletion and for a confirmed one.

**Fix.** Only a confirmed deletion is evidence of a rollback. See [the marks](killed-deletion-loses-its-mark.md).

**Test.** `test_deletion_that_was_never_applied_is_no_rollback` in `tests/transfer/test_without_archive.py`.
