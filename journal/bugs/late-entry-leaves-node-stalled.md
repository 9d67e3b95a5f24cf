# An entry that was applied after its caller had left did not end the node's stall

**Found by** an independent tester (a model), as a lead from reading the change that overlaps slow commits. Shown in a unit test only.

**Symptom.** `Appender.get_stall_duration_s` kept growing although the ledger had applied the node's last entry. Above 1.5 s a node is not ready, and above 2.5 s it refuses uploads.
The next progress record ends that. It follows after 1 s on two nodes or fewer, but after 7.5 s on 15.

**Cause.** Since commits overlap, the appender forgets a batch as soon as all its callers have been cancelled or have timed out. It then took the entry for another node's. Before, it kept the last batch's id.

**Fix.** It remembers the ids of the last 16 such batches, and counts their entries as confirmations.

The lead itself named a batch that is never applied. The stall then lasts until the next entry is applied, as it did before commits overlapped. That is intended: the node has no sign that the ledger commits.

**Cost.** A search of at most 16 ids for each applied entry. Not measured.

**Test.** `test_entry_that_is_applied_after_its_caller_has_left_ends_the_stall` failed before, for a cancellation and for a timeout.
