# A node acknowledged uploads into a deleted file

**Found by** an independent tester (a model) who followed up the leads in the core.

**Symptom.** After the files in `segments/` were deleted, the node wrote its repairs and all new uploads to the open descriptor, and was `ready`. One
more fault, or a restart of a one-node cluster, lost them.

**Cause.** The appender kept its descriptor until the segment was full, and nothing compared it with the directory.

**Fix.** After each `fdatasync`, the appender checks that the segment's path still names its descriptor's file. If not, it writes the batch again to a
new segment. `st_nlink` would have missed a renamed file or directory. Once a second, the node also compares the size of every segment, because the
scrub could need 21 hours to notice the older files.

**Test.** `tests/storage/test_read_errors.py`: `test_write_after_the_deletion_of_the_open_segment_survives_a_restart` and
`test_deleted_or_truncated_segment_is_found_without_a_scrub`.

**Cost.** One `stat` and one `fstat` for each batch, and one `stat` for each segment each second.
