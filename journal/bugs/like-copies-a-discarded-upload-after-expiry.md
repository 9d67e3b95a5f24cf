# `--like` copies a discarded upload once the point of its rollback is unknown

**Found by** an independent tester (a model) of the core, who also predicted the second case from the code.

**Symptom.** A canary was rolled back. A client whose model had the canary's bad upload stayed offline for longer than `history_retention_s`. A new client enrolled `--like` it got that upload, in a copy that counted as exact.
The same happened after 15 further rollbacks of the canary.

**Cause.** [The check](like-copies-a-discarded-upload.md) reads the rollback's point from the lineage of its version, and the rollback from the client's 16 replacements. If either was gone, the upload counted as kept.

**Fix.** In both cases an earlier upload is left out, unless the source model has an input from after that rollback, or the upload is the own one of its client's current model.

**Rejected.** Leaving out every earlier upload drops the restored one too, even from the source's own model after a restore. The log of rollbacks has their points, but only 32 of them, and in the rounds of other histories.

**Cost.** A copy of a model that is older than such a rollback also lacks the uploads that it kept, and counts as inexact.

**Tests.** `test_first_model_has_no_discarded_upload_after_the_lineage_has_expired`, `test_first_model_has_no_upload_that_a_forgotten_rollback_has_discarded` and `test_first_model_keeps_the_restored_upload_of_a_current_model`.
