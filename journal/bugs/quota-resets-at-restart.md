# Each restart renewed the daily upload quota

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** A client at its quota could upload as much again after each restart of the node.

**Cause.** The token buckets were only in memory.

**Fix.** `upload-quota.json` holds the time until each bucket is full again, every 5 s and at a stop. Only clients above 1% of their quota are in it, so an ordinary
fleet writes nothing. Its keys are hashes, so no erasure has to reach it. Downtime refills nothing, which needs no wall clock.

Deriving the use from the ledger's receipts was the alternative, but they do not say which node took an upload.

**Cost.** A kill still forgets the last 5 s.

**Test.** `test_upload_quota_survives_a_stop_and_a_kill`.
