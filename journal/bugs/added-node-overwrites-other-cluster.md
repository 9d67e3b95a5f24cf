# An added machine overwrote another cluster's directory

**Found by** an independent tester (a model) of resizes.

**Symptom.** The directory of a stopped pilot lost its log and its ledger when its machine joined a resize.

**Cause.** Only the log of the new generation was checked, and it did not exist.

**Fix.** [The identity check](disk-identity.md).

**Tests.** `tests/cluster/test_disk_identity.py`.
