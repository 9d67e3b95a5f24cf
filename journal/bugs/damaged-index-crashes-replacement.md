# A damaged index on the senders crashed a wiped node at each start

**Found by** an independent tester (a model) who retried earlier fixes with other triggers.

**Symptom.** The node installed a snapshot that lacked a client, and blamed its own disk.

**Cause.** The export selected clients through the index, and the receiver counted them only after the installation.

**Fix.** The export scans the table. Sender and receiver compare all keys with the counts in the cluster's row. [The scrub](damaged-state-rows.md) reads through the index, and so repairs it.

**Tests.** `tests/ledger/test_state_repair.py`.
