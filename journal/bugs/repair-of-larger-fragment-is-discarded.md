# Compaction discarded the repair of a larger corrupt fragment

**Found by** an independent tester (a model) of the storage, by reading. A second one could not show it on seven nodes, since the repair there had the same size.
It is shown on a real store, not on a running cluster.

**Symptom.** A stand-in's full copy is corrupt, and the node repairs it with its own, smaller fragment. After a restart the node has the corrupt copy again,
reports no backlog, and compaction deletes the repair. The upload then tolerates one failure less until the scrub reaches it.

**Cause.** Of two records with one key, a start keeps the larger one, because a first trip's frame can arrive after the second's. It never read it.

**Fix.** If the smaller record is the later one, the start reads the larger one, and takes the smaller if that fails. The usual order, a small fragment and then a full copy, costs no read.

**Test.** `tests/storage/test_fragments.py`: `test_repair_of_a_larger_corrupt_fragment_survives_a_restart_and_a_compaction`.
