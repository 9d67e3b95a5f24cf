# `--like` copies a discarded upload once the point of its rollback is unknown

**Found by** an independent tester (a model) of the core, who also predicted the second case from the code.

**Symptom.** A canary was rolled back. A client whose model had the canary's bad upload stayed offline for longer than `history_retention_s`. A new client enrolled `--like` it got that upload, in a copy that counted as exact.
The same happened after 15 further rollbacks of the canary.

**Cause.** [The check](like-copies-a-discarded-upload.md) reads the rollback's point from the lineage of its version, and the rollback from the client's 16 replacements. If either was gone, the upload counted as kept.

**Fix.** In both cases an earlier upload is left out, unless the source model has an input from after that rollback, or the upload is the own one of its client's current model.

**Rejected.** Leaving out every earlier upload drops the restored one too, even from the source's own model after a restore. The log of rollbacks has their points, but only 32 of them, and in the rounds of other histories.

**Cost.** A copy of a model that is older than such a rollback also lacks the uploads that it kept, and counts as inexact.

**Tests.** `test_first_model_has_no_discarded_upload_after_the_lineage_has_expired`, `test_first_model_has_no_upload_that_a_forgotten_rollback_has_discarded` and `test_first_model_keeps_the_restored_upload_of_a_current_model`.

**A bug in this fix,** found by an independent tester (a model) of restores. An erasure's rebuild ran the same check, so it gave the initial parameters to a copy of a restored model once the rollback's lineages had expired. So did `--like` of that copy.
The rebuild now treats a rollback with an unknown point as release 0.5.0 does: it keeps the input, or replaces it by its client's latest upload. A source that is itself a `like` copy counts as built at the round of that copy.
The tests are `test_first_model_keeps_its_other_inputs_after_a_rollbacks_lineage_has_expired` and `test_erasure_keeps_the_inputs_of_a_first_model_from_before_an_expired_rollback`.

**Open.** Another independent tester (a model) showed the cost of that repair: the rebuild of an idle client's first model keeps a discarded upload, as in 0.5.0, and a copy of that model has it too. `test_rebuild_of_a_first_model_has_no_upload_that_an_expired_rollback_has_discarded` is a strict xfail.
