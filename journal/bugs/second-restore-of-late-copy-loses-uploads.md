# A second restore of a late copy voted, and acknowledged uploads were lost

**Found by** an independent tester (a model) who tested the core.

**Symptom.** Two copies founded a history, and one of them crashed. The third copy resumed its member, and acknowledged uploads with the other founder. Both crashed, and the third was
restored again. It formed a quorum with the first founder, and the uploads were gone.

**Cause.** A late disk was taken to have acknowledged nothing in the new history. That holds only for the first use of a copy, and the founder that was down had not seen it.

**Fix.** The two uses have the same bytes and meet the same peer. But the second was put in place after the history began, which the birth time of its disk marker shows. A copy from more
than 5 s after the founding stays a copy until every founder answers or the others have a quorum. Making every late copy wait would have undone [two earlier fixes](late-copy-gives-up-needed-member.md).

**Cost.** A copy that is made late cannot stand in for a founder that is down. The guard compares two machines' clocks, and does not help with two copies that were both made in advance.
Those cases remain f + 1 failures that nothing can tell from a first use, as with [a rolled-back file system](last-second-copy-loses-upload.md).

**Test.** `test_second_restore_of_a_late_copy_waits_for_the_founder_that_has_seen_the_first`.
