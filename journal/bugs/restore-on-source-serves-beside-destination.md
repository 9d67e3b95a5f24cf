# `resume` on the source of a move defeated its own guard

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** The destination's backup was restored and resumed on the old cluster without an override. Both clusters acknowledged uploads.

**Cause.** A supplied log of the destination is the operator's word that it is stopped. But the logs that `resume` finds on its machine went into the same collection.

**Fix.** Found logs are kept apart, and a supplied log is the destination's only if its latest entry is. The deletion of an unproven copy lifted the guard too, and no longer does.

**Test.** `test_log_that_resume_finds_by_itself_does_not_let_the_source_serve`, `test_deleted_rehearsal_does_not_let_the_source_serve`.
