# A late copy kept rows of an abandoned history, and served wrong lineages

**Found by** an independent tester (a model) of the core.

**Symptom.** Three nodes were copied within a second, the third with two more uploads. Two started from their copies and took uploads. The third started after the log was
trimmed, became `ready`, and returned other lineages for the same versions, and `expired` for acknowledged uploads.

**Cause.** Digests are compared at recent positions only, so nothing compares a ledger behind the trim point. The import of a snapshot took all local rows for a prefix of the
sender's, and then adopted the sender's digest, which hid the difference for good.

**Fix.** The import keeps rows only up to the last time mark that both states have, and copies the rest again. A mark has a position, an upload id and a reading of a node's
monotonic clock, so two histories share none after they fork. Marks are thinned to a spacing of 1/32 of their age, which bounds the extra copy. The state's tables are
replaced whole, and the snapshot has all retained uploads, which also undoes an expiry or erasure of the abandoned history. No stored format changed.

**Rejected.** Discarding all local rows would copy 70 GB after any outage of a minute. Comparing the newest rows misses entries that only the sender has. A digest for every
position would take tens of megabytes a day.

**Limit.** Two nodes that applied different entries at the same positions and then the same later ones have equal marks. The running comparison finds that within a second,
unless the node stops first and returns behind the trim point.

**Cost.** A node behind the trim point receives the records of all retained uploads, like a wiped one, where it received only the newer ones. Not measured.

**Test.** `tests/ledger/test_history_gap.py`: `test_snapshot_keeps_no_row_of_an_abandoned_history`.
