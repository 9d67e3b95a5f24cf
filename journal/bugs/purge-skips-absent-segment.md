# A purge finished while a segment was temporarily absent

**Found by** an independent tester (a model) who read the fixes of the storage.

**Symptom.** A segment is renamed during a purge, and then put back. The node has logged `purge_finished`, and the file holds the erased uploads.

**Cause.** Both the removal and the overwriting of a segment took a missing file for success.

**Fix.** Compaction remembers a missing file, and a purge fails for it, during 5 minutes, the time after which an unreadable fragment counts as lost too. The purge shows as failing meanwhile. Waiting for ever would let one deleted file block every purge. My first version failed ordinary compaction too, which `test_compaction_drops_only_damaged_fragments` caught.

**Limit.** A file that returns later than that, or that was absent at the node's start, is a copy of the data like any other that the node does not have.

**Test.** `test_purge_waits_for_a_segment_that_is_temporarily_absent`.
