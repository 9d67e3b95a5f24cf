# With all disks full, the stand-in was not asked

**Found by** an independent tester (a model) of the storage.

**Symptom.** The holders of a slice filled first, and a stand-in took the later uploads. Once it was full too, no model could be read.

**Cause.** Stand-ins were chosen among the nodes with free space.

**Fix.** After the holders, every full node is asked too. Such a node copies nothing, so asking costs only the request.

**Test.** `tests/server/test_separate_failures.py`: `test_models_of_a_stand_in_stay_readable_once_all_disks_are_full`.
