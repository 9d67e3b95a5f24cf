# A one-node cluster applied a damaged log entry

**Found by** an independent tester (a model) who reviewed the code. It was shown in process only.

**Symptom.** After a flipped bit in `log.sqlite`, the log delivered the changed entry. A node replays the entries since its last checkpoint, so it could store another digest or sequence than it had acknowledged.

**Cause.** SQLite has checksums only in its write-ahead log. The entries in etcd have their own, and these had none.

**Fix.** Format 2 of the embedded log has a CRC-32 for each entry. At a difference the node exits and names the file. Entries that are already stored have none, and are trimmed as usual.

**Tests.** `tests/ledger/test_embedded_log.py`.
