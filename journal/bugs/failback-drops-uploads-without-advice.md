# A failback drops the successor's uploads without advice

**Found by** an independent tester (a model) who read the fixes of restores and tried to break them.

**Symptom.** After `suspend` in the successor, a plain `resume` in the former owner served its old copy, although the archive had the later uploads.

**Cause.** The advice to restore first depended on an owner that had not given the federation up.

**Fix.** It is printed whenever another cluster has written the chain's last record. `resume` still serves the older copy if the operator goes on, and the newer
backup is then kept as the previous one.

**Test.** `test_former_owner_is_told_of_the_uploads_of_a_successor_that_has_given_up` in `tests/transfer/test_suspended_copies.py`.
