# A second restore repeated an erasure of 0.2.0 on later uploads

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A client was erased and readmitted under 0.2.0. After the upgrade, a backup from before the erasure was restored, and then a later one. The second `resume` erased the client's new uploads. Release 0.3.0 did the same.

**Cause.** The first `resume` gave the erasure its log entry's time, and logged that. The later backup has the same erasure with the time 0, so it seemed to lack it.

**Fix.** For a client that has an erasure, a logged time that equals that of an entry of 0.2.0 is ignored, and that entry decides, as in a first restore. The rollback check does the same.

**Cost.** If that entry's order is not proven, `resume` names the client and refuses.

**Tests.** `test_erasure_of_release_0_2_0_is_not_repeated_on_a_backup_that_has_it` and `test_undated_erasure_is_no_rollback`.
