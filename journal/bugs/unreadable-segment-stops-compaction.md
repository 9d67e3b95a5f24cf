# One unreadable old segment stopped all compaction

**Found by** an independent tester (a model) who followed up the leads in the core.

**Symptom.** The node filled with expired uploads and refused every sync, although it needed 4 of its 240 uploads.

**Cause.** Compaction read a segment's list of records even if none was live. Such a segment sorts first, and one `try` covered the whole pass.

**Fix.** Compaction takes the live records from the index in memory, so it does not read a dead segment at all. An error ends the work on its own
segment only.

**Test.** `tests/storage/test_read_errors.py`: `test_unreadable_segment_without_live_records_is_deleted` and
`test_segment_that_cannot_be_deleted_stops_no_other_and_fails_the_purge_until_it_is_gone`.
