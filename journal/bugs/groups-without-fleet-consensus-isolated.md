# Groups of alike clients were isolated if the mean over the groups was near 0

**Found by** an independent tester (a model) who rechecked the weights. No release had it: it was left by the [consensus test](alike-clients-with-little-data-isolated.md).

**Symptom.** Two groups of 30 with opposite models, 100 rows, 100 features and label noise 2 were all isolated. Their squared error was 7.0, and 1.04 in 0.3.0.

**Cause.** `measure_consensus` summed the signed products of all pairs of first uploads, so those between the groups cancelled those within them.

**Fix.** The squared products are summed too, each over its variance by chance, less 1.1. The sum is divided by the larger of its deviation by chance and the root of its squared terms.
It is thus at most the root of the pair count, and never decides for four clients or fewer. The larger consensus counts. The tester's fleet now has 0.60.
In `compare_methods`, three fleets of two or three opposed groups are within 1% of the error of 0.3.0.

**Cost.** Correlated features also raise the squared products, so distinct clients can stay averaged, as in 0.3.0. The table counts such fleets among four seeds, with 500 rows and 100 features,
of which adjacent ones have the given correlation. They have 3.5 to 4.2 times their RMSE alone. Before this fix, all 36 fleets were isolated.

| Clients | Correlation 0 | 0.3 | 0.7 |
|---|---|---|---|
| 4 | 0 | 0 | 0 |
| 12 | 0 | 0 | 3 |
| 40 | 0 | 2 | 4 |

**Tried and dropped.** I computed the mean product over triangles of clients on generated first uploads. Over the value for a flat spectrum, it was 0.8 to 1.2 for those correlated features and 1.25 to 6.9 for groups,
but 2.3 to 2.9 for features with one common factor. A test on it would recover a part of the cost, and miss some groups. I chose the test whose mistakes are those of 0.3.0.

**Still open.** The same tester found that 80 distinct clients with one common coefficient, 8% of their model, stay averaged. Their squared error is now 0.81, as in 0.3.0. The tester measured 0.52 on an earlier commit, and 0.084 before the consensus test.
The consensus is a significance test, so in a large fleet any common part passes it. Alike clients with little data share no more than that.

**Tests.** `test_groups_whose_mean_is_zero_pool` in `tests/attention/test_consensus.py`. The cost and the open case are in `tests/known_issues/test_weights.py`.

**Since 0.5.0** these cases have ordinary tests; see [pooling when in doubt](../pooling-in-doubt.md#known-issues-of-040).
