# A refused `resume` has already erased clients

**Found by** an independent tester (a model) who read the fixes of restores and tried to break them.

**Symptom.** A `resume` without `--keep-training` exited with 1 after repeating an erasure and a setting. `--skip-erasure` came too late, and the setting
blocked the next `restore --replace`.

**Cause.** That statement was checked in the step that needs it, after the earlier steps' changes.

**Fix.** The node makes every check before its first change. The command repeats changes from local files itself, so it first sends the request as a dry run. A
setting that has the archive's value no longer blocks a replacement.

**Test.** `test_refused_resumption_changes_nothing` in `tests/transfer/test_suspended_copies.py`, and `test_refused_resumption_repeats_no_saved_change` in
`tests/transfer/test_without_archive.py`.
