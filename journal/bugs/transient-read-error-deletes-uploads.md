# Eight seconds of read errors deleted every upload

**Found by** an independent tester (a model) of the storage.

**Symptom.** `pread` on the segments failed with EIO for 8 s, and no byte changed. Afterwards all 10 latest uploads were 410 for good, and no segment
file was left.

**Cause.** A failed read counted as a checksum mismatch, and both removed the record from the index. For compaction, a record outside the index is
garbage.

**Fix.** A record that fails moves to a second index, `UnreadableRecords`. It is not served and not counted, so the catch-up repairs it as before. It
leaves that index only when it reads correctly again, when a replacement is synced, or when the collection deletes its key. Compaction deletes no
segment that has such a record. For 300 s after a read error, a node answers a request for the fragment with an error instead of "absent", so the
upload is `unavailable` and not lost, and stays a neighbor. An upload that was reported lost becomes a neighbor again once it is readable.

**Test.** `tests/storage/test_read_errors.py`: `test_temporary_read_error_loses_no_upload_and_no_neighbor` and
`test_upload_that_was_reported_lost_becomes_a_neighbor_again`.

## Decisions

- Mismatches are kept too. Telling them from read errors would have been enough for the reported case, but a bad cable returns wrong bytes, and one
  mechanism is less than two.
- The 300 s are a compromise. Without a limit, one bad sector on a one-node cluster would block the model of every client that has that upload as a
  neighbor, until its owner uploads again. A missing file gets no such time: it is reported at once, and its records still return if the file does.
- A kept segment would have blocked every purge. Copying the bad record elsewhere would copy the wrong bytes, so the purge overwrites all other ranges
  of that file with zeros.
- The first version forgot a segment's error time when the segment had no unreadable record. Between the failed read and the move of the record it has
  none, so another thread could have reported the upload as lost. The times now end by age.

**Cost.** A segment of up to 128 MiB stays on disk while one of its retained uploads is unrecoverable. Models with an unreadable input wait for up to
300 s instead of going on without it. `test_compaction_drops_only_damaged_fragments` asserted the deletion of the damaged record's file; it now
asserts that the file stays until the replacement is written, and is deleted then.
