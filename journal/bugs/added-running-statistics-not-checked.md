# An outlier in running statistics of an extension spread

**Found by** the maintainers, as a known issue of 0.5.0.

**Symptom.** A model with BatchNorm is extended by another such layer. One client's variance of 1e6 in it reached all of its neighbors.

**Cause.** Statistics count in no distance, and the 128 levels with which a profile describes them all belong to the first shape that has any, so that they compare across shapes.

**Fix.** Two bytes that were padding hold the largest and the mean level of the added layers, and are checked like the others. A lengthened tensor counts as added. The profile keeps its size and version, and 0.5.0 ignores both bytes.

**Rejected.** A new layout of the 128 levels would separate the clients of different shapes, and 0.5.0 would misread it. Merging added layers into existing levels would hide the smaller layer, and make upgraded clients outliers.

**Cost.** With n added layers, an outlier in one that stays below the largest is found only from 4^n times the usual variance. An upload that a node of 0.5.0 received is not checked.
A client that is two or more such extensions behind compares the first two clients of the latest shape on more layers than it has, and can lose them as neighbors.

**Test.** `tests/attention/test_added_statistics.py`.

**A regression,** found by an independent tester (a model) of this fix. A client of the first shape lost its upgraded peers for statistics that its model lacks: RMSE 0.60 against 0.31. Such a client now ignores them. The test had asserted that exclusion, and now asserts the opposite for the first shape.

**A second regression,** found by an independent tester (a model) of the client library. After two extensions, clients of the second shape gave upgraded peers no weight, because both bytes mixed in the third shape's layer: a squared error of 0.046 against 0.028.
A very small added variance did the reverse. A third byte of padding now counts the extensions that have added statistics, and an upload is compared with those of the same count. The largest level also bounds uploads of earlier shapes.
Test: `test_clients_of_two_extended_shapes_stay_neighbors`.

**One outlier channel in a wide layer** passed, as an independent tester (a model) observed. A layer's level was its mean variance, which hid 770 times the usual variance in one of 256 channels.
It is now the root mean square of the variances, which hides at most 62 times (both derived). The first test has such a layer.

**The first client of a later shape** was compared only with itself after the second repair, as an independent tester (a model) of the forecast agent found: its peers got a variance of 142,000 for 1.
The last two bytes of that padding now hold both levels without the latest extension's layers, which is what the previous shape has. Applying the plain levels instead would have excluded healthy upgraded clients again.
Test: `test_first_clients_of_a_later_shape_are_neighbors_unless_outliers`.

**A lengthened tensor** counted whole in those earlier levels, as an independent tester (a model) of the weights found. Clients of the previous shape gave upgraded peers no weight for rows that they lack, where 0.5.0 gave 0.35.
The earlier levels now cover the elements that the tensor had before the latest extension. Test: `test_lengthened_statistics_are_compared_on_the_shared_rows`.
