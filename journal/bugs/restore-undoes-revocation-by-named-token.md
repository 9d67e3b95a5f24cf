# A restore undoes a revocation that another admin file has saved

**Found by** an independent tester (a model) who tested an operator's first month with default settings.

**Symptom.** Without an archive, a staff member's admin file beside `admin.toml` revoked one store and erased another. After a restore both tokens worked,
although the changes were saved in the same directory.

**Cause.** The saved states are named after their admin file, and both `resume` and `--replaces` read only one directory of them.

**Fix.** `resume` merges the states of all `*.federations/` beside its admin file, and `--replaces` copies them all. Afterwards it overwrites each state that it
has read, or a later restore would repeat an erasure that the operator had skipped.

A revocation between `restore` and `resume` was not saved at all, since the copy may yet become a rehearsal. It now goes into a file of that suspension, which
`resume --rehearsal` deletes.

**Test.** `test_restore_repeats_the_changes_of_every_admin_file_in_the_directory` and
`test_revocation_before_a_resume_is_saved_unless_the_copy_becomes_a_rehearsal` in `tests/transfer/test_without_archive.py`.

**Limit.** Changes by plain HTTP or on another workstation stay unknown, which is what `--no-archive` and `--trust-credentials` state.
