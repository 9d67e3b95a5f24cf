# A repair wrote an erased upload after the purge

**Found by** an independent tester (a model), by reading. The test below then showed it.

**Symptom.** A node fetched a batch of fragments, a client was erased, and the node logged `purge_finished`. The batch was written afterwards, and the erased bytes stayed until an unrelated compaction.

**Cause.** The copier checked that an upload is retained only before the fetch, which can last minutes on a slow peer. The purge waits only for uploads in progress.

**Fix.** The copier checks again and writes under one lock, which the purge takes once before its sweep.

**Rejected.** A check without the lock: a write that a frozen disk delays would still follow the sweep. Dropping the whole batch after any erasure: a series of erasures would stall the repair.

**Cost.** The four streams of a repair copy their batches in memory one at a time. Their writes were serial already. Not measured.

**Test.** `test_fragment_that_is_fetched_before_an_erasure_is_not_written_after_its_purge`.
