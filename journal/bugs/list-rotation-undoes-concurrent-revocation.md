# The rotation of a list undoes a concurrent revocation

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** A store was revoked during the 65 s in which `client rotate --list` wrote 12,000 files. Both commands exited with 0, and the store was valid.

**Cause.** The rotation read its precondition anew after writing the files, and not from the listing on which it had decided.

**Fix.** It passes the generations of that listing, so the revocation makes it fail with a conflict.

**Test.** `test_rotation_of_a_list_does_not_undo_a_concurrent_revocation` in `tests/transfer/test_suspended_copies.py`.
