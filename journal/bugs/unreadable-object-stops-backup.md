# One unreadable object stopped the continuous backup

**Found by** an independent tester (a model), whose part was the fixes of the continuous backup.

**Symptom.** The store answered each read of one old segment with 503. Once a scrub was due, no further manifest was written, although all other requests worked. Release 0.5.0 went on until a compaction needed that object.

**Cause.** The new scrub runs inside the writer's step, and any error of the store discards the step. The scrub stayed due, and began at the same object. The fault tests failed each request five times, but no object for good.

**Fix.** A failed read ends only the scrub's part of the step, which logs `backup_scrub_delayed`. An object counts as damaged once three steps have failed to read it, in the scrub or in a compaction. Each step reads the archive's identity first, so an outage of the whole store does not count.

**Cost.** An object that is unreadable for three steps causes a whole new backup, even if it returns later. The counts are in the writer's memory. An unreadable last manifest still stops the backup after a restart, as in 0.5.0, since the new backup needs it for its predecessor.

**Test.** `test_unreadable_segment_stops_no_backup_and_is_replaced` and `test_backup_advances_while_its_scrub_fails` in `tests/archive/test_backup_faults.py`. The first attempt at the compaction's case erased a client without uploads, and no segment was replaced.
