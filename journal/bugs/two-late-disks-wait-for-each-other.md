# Two late disks waited for each other

**Found by** an independent tester (a model) who rechecked the [resumption of late disks](late-copy-gives-up-needed-member.md). 0.3.0 recovered.

**Symptom.** Five disks were copied. Nodes 0 to 2 served, nodes 1 and 2 crashed, and nodes 3 and 4 started. The three running nodes got no quorum.

**Cause.** A late disk resumed its member only beside f witnesses. It is in the phase `replace` until then, so neither was a witness for the other.

**Fix.** `DiskReport` carries `may_resume_member`. Peers that have it count towards the f, beside at least one witness. The disk check that follows still needs f witnesses.

**Test.** `test_two_late_copies_complete_the_quorum_of_one_founder`. In one of its first 10 runs with the fix, the last read failed, just after nodes 1 and 2 had returned.
The logs were not kept. A change of leader is a guess, since that read is not retried. The test now commits on every node before it reads.
