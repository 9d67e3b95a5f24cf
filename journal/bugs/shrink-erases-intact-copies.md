# A shrink erased the intact copies of a corrupt fragment

**Found by** an independent tester (a model) of resizes.

**Symptom.** One bit had flipped on node 0. A shrink from three nodes to one lost the upload.

**Cause.** With an unchanged layout, the conversion only looks up sizes in the index.

**Fix.** Before it reports its conversion in a shrink, each kept node reads its stored state, its history and its reused fragments, and waits for their repair.

**Rejected.** The same for a replacement. Its new machine verifies all that it copies, so the number of intact copies does not fall.

**Cost.** One unthrottled read of each kept disk, with one thread, and again after a suspension. Not measured on a large disk.

**Tests.** `tests/cluster/test_standbys.py`.
