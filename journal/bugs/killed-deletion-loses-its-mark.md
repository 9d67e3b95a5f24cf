# A killed deletion loses its mark to a refused one

**Found by** an independent tester (a model) who tested an operator's first month with default settings.

**Symptom.** Two `federation delete` overlapped, without an archive. The first was refused; the second was applied and killed. `resume` of a backup then needed
no `--undelete`.

**Cause.** Both commands shared one flag in the saved state, which the refused one cleared. Two earlier patches restored the flag afterwards, and both needed
the second command to survive.

**Fix.** Each request writes an empty file of its own, and removes only that one, after its own refusal. Any such file makes `resume` need `--undelete`. The
flag is set only once the cluster has confirmed the deletion. The two patches are deleted.

**Test.** `test_refused_deletion_does_not_clear_a_concurrent_deletion` in `tests/transfer/test_without_archive.py`.

**Failed attempt.** Setting the flag whenever a repeated deletion found nothing marked the real federation as deleted after a rehearsal on clones, which share
its cluster id. An existing test showed that. The flag now needs a mark.

**Cost.** An interrupted deletion that never arrived causes one needless `--undelete`.
