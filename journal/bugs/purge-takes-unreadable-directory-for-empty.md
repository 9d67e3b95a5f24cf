# From Python 3.12 on, a purge took an unreadable directory for an empty one

**Found by** an independent tester (a model) who checked outside services and libraries, from the code.

**Symptom.** After EIO or EMFILE while it listed etcd's log files or the snapshots in transfer, a purge found no old files and reported completion. The erased client's rows stayed on the disk.

**Cause.** From 3.12, `Path.glob` hides every `OSError`.

**Fix.** `list_paths` in `protocol/files.py` treats only a missing directory as empty. The purges, the history's removal of unlisted files and the listings of etcd's files use it, so the purge fails, shows that in the status, and is repeated.

**Not changed.** From 3.14, `Path.exists` also hides every error. The purge no longer calls it. Its other callers were not checked one by one.

**Test.** `test_purge_does_not_take_an_unreadable_directory_for_an_empty_one`, under `make test-newest`.
