# A node repaired fragments into the segment that it could not read

**Found by** an independent tester (a model) of the core, by reading.

**Symptom.** If all reads of the open segment failed, each repaired fragment was unreadable again, until the segment had reached its size.

**Cause.** Only its size or its deletion ended a segment.

**Fix.** The first write after a read error in the open segment starts a new one. That happens at most once in 300 s, since a disk that fails every read would otherwise get a file for each write.

**Cost.** Up to one small segment in 300 s.

**Test.** `test_repair_goes_to_a_new_segment_but_repeated_errors_create_no_more`.
