# An outlier in running statistics of an extension spread

**Found by** the maintainers, as a known issue of 0.5.0.

**Symptom.** A model with BatchNorm is extended by another such layer. One client's variance of 1e6 in it reached all of its neighbors.

**Cause.** Statistics count in no distance, and the 128 levels with which a profile describes them all belong to the first shape that has any, so that they compare across shapes.

**Fix.** Two bytes that were padding hold the largest and the mean level of the added layers, and are checked like the others. A lengthened tensor counts as added. The profile keeps its size and version, and 0.5.0 ignores both bytes.

**Rejected.** A new layout of the 128 levels would separate the clients of different shapes, and 0.5.0 would misread it. Merging added layers into existing levels would hide the smaller layer, and make upgraded clients outliers.

**Cost.** With n added layers, an outlier in one that stays below the largest is found only from 4^n times the usual variance. An upload that a node of 0.5.0 received is not checked.
After a further extension with far larger statistics, the others leave out its first clients until those are the majority.

**Test.** `tests/attention/test_added_statistics.py`.

**A regression,** found by an independent tester (a model) of this fix. A client of the first shape lost its upgraded peers for statistics that its model lacks: RMSE 0.60 against 0.31. Such a client now ignores them. The test had asserted that exclusion, and now asserts the opposite for the first shape.
