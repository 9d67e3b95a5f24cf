# A restore never ended at 100 Mbit/s

**Found by** an independent tester (a model), whose part was the archive, backups and moves.

**Symptom.** After 150 s the nodes had read 1.3 GB for a backup of 320 MB, and the federation was still `importing`.

**Cause.** Sixteen reads of up to 16 MiB shared the link, and each had 10 s in total. All timed out together, again and again. A directory's timeout also counted the time in its queue.

**Fix.** A read fails only after 10 s without 64 KiB. A directory reads and writes 1 MiB at a time, and its queue counts only while no operation starts.

**Test.** `tests/object_store/test_slow_stores.py`.
