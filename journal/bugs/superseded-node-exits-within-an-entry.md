# A superseded node exited in the middle of an entry

**Found by** an independent tester (a model), by reading. It was shown in one process only.

**Symptom.** When another machine registered as the same node, the state had the entry's position, but neither its later records nor its digest. A checkpoint during
the exit would have saved that, and the next start would have discarded the ledger as diverged.

**Cause.** The check raised from the listener of a single record.

**Fix.** It runs at the end of the entry, still before any of its uploads is acknowledged.

**Test.** `test_superseded_node_applies_the_whole_entry_before_it_exits`.
