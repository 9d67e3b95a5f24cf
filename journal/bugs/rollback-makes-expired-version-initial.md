# A rollback made a trained version read as the initial model

**Found by** an independent tester (a model) of the core, whose recorder saw one version with two digests.

**Symptom.** A client's early lineages had expired, and the fleet was rolled back to before its first upload. `GET /models/3` then changed from 410 to 200, with the initial parameters. 0.5.0 refused such a rollback.

**Cause.** Two fixes of this release met. One concludes from the receipts that a client had the initial model at the point, but took the version's number from the first unexpired later lineage, less 1.
The other keeps the source of an exact initial copy readable, and so trusted that number.

**Fix.** The source is the latest version that the client's state itself names as initial.

**Cost.** None.

**Test.** `test_rollback_to_before_the_first_upload_makes_no_expired_version_the_initial_model`. A first version of it had no sync after the expiry, and got a refusal with and without the fix.
