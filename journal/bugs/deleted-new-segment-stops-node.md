# A segment that was deleted during its first write stopped the node

**Found by** CI, in one of three runs of `test_uploads_after_the_deletion_of_a_running_nodes_segments_are_durable[3]`.

**Symptom.** After the test had deleted node 0's segments and stopped node 2, uploads were refused with "1 of 3 nodes are reachable". The node's log was not in CI's output.

**Cause.** An upload is acknowledged by two of three nodes, so node 0 could still be inside its first `fdatasync` when its file was deleted.
The appender repeats a write whose file has vanished, and bounded that recursion by giving up on a segment without an earlier batch. That took the first write of *any* segment for a repetition.
With 0.5 s added to node 0's `fdatasync`, the test failed with CI's message, and the log named this error.

**Fix.** The bound counts the attempts: the write is repeated once in a new segment. The test is unchanged, and passes with that delay.

**Cost.** None.

**Test.** `test_deletion_of_a_segment_during_its_first_write_does_not_stop_the_store`.
