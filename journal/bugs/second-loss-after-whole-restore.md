# A second loss after a restore without a backfill loses old uploads (open)

**Found by** an independent tester (a model), whose part was the fixes of the continuous backup.

**Symptom.** A federation whose upload ids span over 2^40, as after some 30 restores in its cluster, was restored and resumed. The site was lost before the new backup was complete. The next restore lacked 320 of 4,544 uploads, and said so. Release 0.5.0 could not restore such a span at all.

**Cause.** Such an import renumbers the uploads. A backup's link to its predecessor is one id offset, so the new backup has none.

**Why it is open.** The link would need a mapping of ids, which is a new format. No fix was attempted.

**Test.** `test_second_loss_after_a_whole_import_keeps_the_old_uploads` in `tests/archive/test_open_backup_bugs.py` is an expected failure.
