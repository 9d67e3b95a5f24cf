# After `restore --replace`, the clients upload the training that it was meant to undo

**Found by** the project's own experiment, and again by an independent tester (a model) of the default settings.

**Symptom.** After a bad release, the operator restores an earlier backup with `--replace`, and resumes. One sync later, the model is 1000.1 again instead of 1.0.

**Cause.** A restore raises the versions, but refuses no training. That is right after damage, when the clients hold the only copy of their training, and wrong after a bad release. The command only printed advice.

**Fix.** The node refuses the first `resume` of a federation that has replaced another until it has `--keep-training` or `--discard-training`. The second is a logged rollback of all clients to the present round, which needs no backfill. The first attempt inferred a replacement from the reused name, and so also asked after the deletion of a trial copy. Nothing is asked if the answer changes nothing, because rollbacks already refuse every client.

**Cost.** Scripts with `restore --replace` need one more option. A node of 0.5.0 does not record a replacement, so a restore through one asks nothing.

**Test.** `test_replacement_needs_a_statement_that_covers_later_clients`.
