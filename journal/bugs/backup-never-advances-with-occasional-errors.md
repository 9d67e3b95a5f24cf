# The backup never advanced while every 20th write failed

**Found by** an independent tester (a model), whose part was the archive, backups and moves.

**Symptom.** A backlog of 480 MB was written and deleted again and again: 5.4 GB in 120 s, without a manifest.

**Cause.** No request was retried, and a page of 4,096 uploads kept its segments only if all succeeded.

**Fix.** Each request has five attempts. A write's retry has a new name, since the failed one can still arrive with other content. A long backlog is confirmed in parts that a restore skips.

**Not changed.** The first manifest of a backup has no parts. A longer outage restarts its copy of the required uploads.

**Test.** `test_backlog_is_committed_in_parts_that_a_restore_skips` and the test with a flaky archive in `tests/archive/test_backup_faults.py`.
