# On slow disks, a lost slice was never decoded

**Found by** an independent tester (a model) who put the cluster under stress.

**Symptom.** Seven nodes with 500 reads/s lost the three holders of a slice. After 90 s each survivor had made 45,000 reads, where 9,000 suffice, and under 250 uploads were decoded.

**Cause and fix.** Those of [the repair that never ended](wiped-node-never-repairs.md).

**Result.** In one run on a busy machine, the script's nodes decoded 13,769 uploads within 90 s and served the waiting models. A survivor made 28,103 reads, so two thirds were still wasted.
Batches of 2,000 small records need several doublings, and a bound on their record count would save some.

**Test.** That of the linked bug, which uses the same requests. Its class test loses a slice on slow disks, but does not show this livelock.
