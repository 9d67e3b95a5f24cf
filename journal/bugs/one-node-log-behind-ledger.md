# A one-node cluster served although its log ended before its ledger

**Found by** an independent tester (a model) who tested the ledger.

**Symptom.** After a flipped bit in `log.sqlite-wal`, the node served version 43 to a client that had 60, and then refused all uploads.

**Cause.** SQLite dropped the log's tail. The reader waited for positions that new entries would have reused.

**Fix.** The embedded log refuses a subscription beyond its end, and the node exits and asks for a backup. Damage that drops only entries after the last checkpoint looks
like a crash before them: one node tolerates no damage.

**Test.** `test_one_node_refuses_a_log_that_ends_before_its_ledger`.
