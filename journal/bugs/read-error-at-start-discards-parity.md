# A read error at the start discarded the larger of two fragments

**Found by** an independent tester (a model) of the core, by reading. It is shown on a real store, not on a running cluster, since it needs a first trip's frame to arrive after the second's.

**Symptom.** The start fails once to read the larger record, and [takes the smaller one](repair-of-larger-fragment-is-discarded.md). The larger is never read again, and compaction deletes it.
The node rebuilds the parity from its peers, so the upload is lost only if a minority of the others is lost before that.

**Cause.** Any readable fragment of the same key counted as the replacement of an unreadable one.

**Fix.** A smaller one does not, during the 5 minutes for which a read error counts as temporary. After a wrong checksum it still does at once.
Keeping the larger record for good was rejected: behind a bad sector it would hide a later, temporary failure of the smaller one, because only one unreadable record is kept for each key.

**Cost.** Such a segment is deleted up to 5 minutes later.

**Test.** `tests/storage/test_fragments.py`: `test_temporary_read_error_at_the_start_keeps_the_larger_of_two_fragments`.
