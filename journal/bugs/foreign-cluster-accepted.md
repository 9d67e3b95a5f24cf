# A foreign cluster that was ahead was accepted

**Found by** the project's own review, and reproduced by an independent tester (a model) who tested the clients.

**Symptom.** The client took the other cluster's model and dropped its pending upload.

**Cause.** Only counters were compared.

**Fix.** The state records a digest of the token. When that changes, the client compares the lineage digests of version 0 and of its own last version with those that it has received. A cluster id would have been wrong, since it changes in a move or restore. With equal initial parameters and an expired lineage the check has nothing to compare.

**Test.** `test_directory_is_refused_by_a_foreign_cluster_that_is_ahead`.
