# The dry run of `resume` refuses a rollback of clients that the backup lacks

**Found by** an independent tester (a model) of the operator's tools. It was a regression.

**Symptom.** Without an archive, every `resume` failed with "a compressed_mask has 8,812 bytes, above 8,232".

**Cause.** The limit depends on the client count, and the dry run precedes the enrollment of the missing clients.

**Fix.** Only the real request checks the size.

**Test.** `test_dry_run_accepts_the_mask_of_clients_that_are_not_added_yet`.
