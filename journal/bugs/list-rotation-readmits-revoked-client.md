# The rotation of a list before `resume` readmits revoked clients

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** After a restore, `client rotate --list` issued files with the new addresses. Stores that were revoked or erased after the backup got valid tokens,
and `resume` archived that.

**Cause.** The command chose the valid clients from the backup's state, and a rotation during a suspension outranks the archive. `enroll` had its own code for
the same question.

**Fix.** Both use `read_token_hashes`, which adds the changes that `resume` will repeat. The rotation of a list is refused while the archive is unreachable.

**Test.** `test_rotation_of_a_list_before_the_resume_readmits_no_client` in `tests/transfer/test_suspended_copies.py`.

**Elsewhere.** The tester's reading found two more ways, which are fixed too: a `--list` with one id, and a rotation in a cluster without an archive whose disks were
rolled back. The tests are `test_list_with_one_revoked_client_does_not_readmit_it`, and the test of a repeated enrollment in `tests/transfer/test_rollbacks.py`.
