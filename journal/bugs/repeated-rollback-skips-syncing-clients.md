# A repeated rollback leaves out the clients that sync while it is planned

**Found by** an independent tester (a model) of the core, with 2,000 clients and no fault.

**Symptom.** A second rollback to the same round exited with 0. Clients that had first synced again during the command kept models with about 80% of discarded uploads, and their training from those was accepted.

**Cause.** The plan left out each client that still had the first rollback's version, and nothing checked that at the fence. A client that was enrolled after the plan was left out too.

**Fix.** If any selected client of a serving federation needs a new version, all get one, including those enrolled during the plan. If none does, the command changes nothing, as before.
A second plan after the fence was rejected, since a crash between the two would leave the same models. A precondition in the fence would change a replicated rule, and fail under load.

**Cost.** Such a client gets another version with the same model, and its running training is refused once.

**What stays.** A client is still left out if it is both enrolled and synced while the fence is being committed, or if it keeps a model whose lineage has expired, which a copy would replace by the initial parameters.

**Test.** `test_repeated_rollback_covers_a_client_that_syncs_before_its_fence`.

**A bug in this fix,** found by an independent tester (a model) of restores. After an enrollment, a repetition replaced every model and refused all training, though no client had synced: the new client needs a version.
A client without an upload that returns to the initial parameters now gets its version alone, as in release 0.5.0. So a client that first syncs during the plan of such a repetition is left out.
By reading, a repetition after a `resume`, or after the erasure of an input, still replaces all models. The test is `test_repetition_after_an_enrollment_replaces_only_the_new_clients_model`.
