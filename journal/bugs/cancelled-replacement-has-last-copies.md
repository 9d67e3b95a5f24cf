# Uploads were reported as lost while a cancelled replacement had them

**Found by** the project's own review of resizes, and listed as a known issue.

**Symptom.** A new machine acknowledged uploads with one other node, which then lost its disk. After a cancellation the three nodes reported them as lost. The new machine kept its data, but only a repeated resize could use it.

**Cause.** A cancellation removes the machine from the ledger, so no node reads from it.

**Fix.** While it postpones its erasure, the machine connects to the old machine of its node index, which requests its fragments of the lost uploads. The other nodes find them at their next retry, within 30 s.
Fragments depend only on the layout and the index, so this needs no decoding, and works for any node count.

**Rejected.** Keeping the machine in the ledger after a cancellation: that needs a level, and a dead machine would keep every loss undecided. Refusing to cancel: the machine's failure is the usual reason to cancel.

**Limits.** The uploads are reported as lost while that machine is off, which is a second failure.

**Cost.** None while no replacement is cancelled.

**Test.** `test_cancelled_replacement_keeps_the_last_copies_of_uploads`.
