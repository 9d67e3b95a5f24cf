# Hanging disks delayed the refusal of a large upload

**Found by** the fault tests, and shown again by an independent tester (a model) of the clients' record.

**Symptom.** With the segments of two of three nodes frozen and etcd working, a 48 MB upload was refused after 11.7 s instead of 5.

**Cause.** Its timeouts include the time of its bytes at 5 MB/s, so that a slow disk or link succeeds. One write and one sync of 48 MB look the same on a
slow disk and on a hanging one.

**Fix.** A batch is written and synced in parts of 8.5 MiB, which take 1.8 s at that rate. A node whose frames wait while nothing was synced for 2 s says
so in its heartbeat. An upload gets the time of its bytes only while a quorum does not say so.

Dropping the extension would have refused every large upload on slow disks. Parts without their own sync would show progress into a cache, and
then one long flush.

**Cost.** One more `fdatasync` for each 8.5 MiB of a batch. A large upload is refused if a majority's syncs take over 2 s each, as a small one always was.

**Test.** `tests/server/test_slow_disks.py`: one test for the refusal, and one for the slow disk that must still succeed.
