# Refusals after an erasure named a wrong cause

**Found by** an independent tester (a model) of the promises, on five nodes.

**Symptom.** A readmitted client's upload into a gap from before its erasure got 409 with "63 later ranges were skipped", and after `history_retention_s` 410 with
"older than the retained receipts". A read of an erased upload got 410 with "older than upload_retention_s".

**Cause.** An erasure closes all gaps and ends the retention of the client's uploads. The messages knew only the other cause of each.

**Fix.** They name the erasure if it covers the sequence. The statuses and codes were right, and are unchanged.

**Test.** `tests/http/test_erased_sequences.py`.
