# The status counts a corrupt fragment that nothing has read

**Found by** the review of the known limits, and shown by an independent tester (a model) of the storage.

**Symptom.** One bit of the same upload flipped on two of three nodes. The status exited with 0, the third node was wiped, and the upload was lost.

**Cause.** A disk reports no flipped bit. Only a read finds it, and the scrub reads the documented 645 GB in 21 hours.

**Why no status can fix it.** Take any byte that the nodes have not read since time t. A run in which it flips after t and a run in which it does not give every
process the same inputs, and so the same status. The status can therefore be right in both only by failing in both. To exit with 0 it would have to read every
byte after the command has started, and a bit could still flip between that read and the wipe. `fedkin audit uploads` does that read, and repairs what it finds.

**Considered.** Failing the status until a first pass has ended, or when the last one is old, misses this case: the bits flip after a pass. Reading each fragment
back once soon after its write finds a bad write and would pass the tester's case, but not a flip of the next minute. Correcting single bits from the checksum does not
restore a damaged sector, which is how disks fail.

A later attempt considered a scrub at full speed once a node is down. It comes too late: the copy that could repair the fragment is on that node.

It is [a limit](../cluster-limits.md).
