# An empty disk could be refused as one of an earlier history

**Found by** an independent tester (a model) who read the code. It was shown in process only.

**Symptom.** A disk without data adopted one peer's proposal for a history of copies. If another proposal won, the node exited with `belongs to an earlier history`.

**Cause.** The check whether a history contains the disk compared history ids, although the disk had never run.

**Fix.** Every history contains a disk without a member whose version has never risen.

**Test.** `test_empty_disk_that_has_adopted_a_losing_proposal_joins_the_winning_one`.
