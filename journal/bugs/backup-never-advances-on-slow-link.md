# The backup never advanced at 25 Mbit/s

**Found by** an independent tester (a model), whose part was the archive, backups and moves.

**Symptom.** A burst of 80 MB had no manifest after 150 s, with 413 MB sent.

**Cause.** Three writes of 16 MiB shared the link, and each had 10 s in total.

**Fix.** A write gets 10 s plus its size at an assumed rate. That rate is at most 1 MiB/s, halves after a timeout, and otherwise is a quarter of the last measured one.

**Rejected.** A timeout on inactivity, as for reads: obstore reports no progress of a write. Multipart uploads would, but an interrupted one keeps its parts where no erasure finds them.

**Cost.** A stalled write of 16 MiB is noticed after 26 s, and later on a slow link.

**Test.** `test_timeout_of_a_write_grows_until_the_link_meets_it` in `tests/object_store/test_slow_stores.py`.
