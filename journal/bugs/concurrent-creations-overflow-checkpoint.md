# Concurrent creations of large federations could stop every node

**Found by** an independent tester (a model) of the ledger, by reading. Another one could not reach it on one real node, whose admission refused the requests first.

**Symptom.** In a test of the replica, 16 unfinished creations of 64 MiB made the checkpoint raise. A node exits on that, and every node has the same state.

**Cause.** The chunks of unfinished creations are part of the row `cluster`, and SQLite refuses a row of 1 GB. Each node admits its own requests, and nothing bounded their sum.

**Fix.** From log version 5, a chunk beyond 512 MiB in total is rejected with a retryable error, and its attempt's other chunks are dropped, so that the remaining creations finish.

**Test.** `tests/ledger/test_replica.py`: `test_concurrent_creations_of_large_federations_fit_into_a_checkpoint`.
