# A rollback between `restore` and `resume` misses the clients that the backup lacks

**Found by** an independent tester (a model) of the models' lifecycle.

**Symptom.** Back up, enroll a client, train badly, and run `restore --replace`, the rollback that it prints, and `resume`. The later client's bad upload is applied, and becomes a neighbor of the restored stores.

**Cause.** The rollback selected the clients that existed during the suspension. `resume` enrolled the missing ones afterwards.

**Fix.** A logged rollback says whether it was for all clients. After its enrollments, `resume` looks for one from the present suspension, and rolls back every client that has had none since the restore. The tester proposed to set `min_base_version` in the rule for enrollments, which would have needed a level.

**Test.** `test_replacement_needs_a_statement_that_covers_later_clients`.
