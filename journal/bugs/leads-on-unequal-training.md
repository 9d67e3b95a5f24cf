# Two suspected regressions with unequal training

**Found by** an independent tester (a model) who checked [the fixes of the weights](estimates-from-unrelated-clients.md).

## Fast trainers lose their isolation

Six clients with a true cosine of 0.86 train fast, beside six unrelated slow ones. They have 3.2 times their RMSE alone, against 1.03 with 0.5.0 in most seeds.

They were never isolated. Without the slow group, 0.5.0 also averages them, at 3.235 times in the mean of 12 seeds, as this release does with or without it.
0.5.0 took the slow group's small noise for theirs, which is [the bug that removes the peers of alike clients](precise-clients-remove-other-groups-peers.md), and here happened to help.
Restoring that would restore the bug, so the fleet belongs to the known issue of distinct clients that share much of their model.
`test_fit_separates_distinct_clients_and_pools_their_twins` has such a fleet and its twin with the same uploads, and `fit` gets both right.

## Small clients that sync rarely

Six clients with 50 new rows sync a fifth as often as six with 400. On 160 random fleets of this kind, the squared error is 0.95 times that of 0.5.0 in the geometric mean. 8 fleets are over 20% worse, by up to 2.2 times, and 14 as much better.
One client decides such a fleet's error. In both releases it can miss its group, which is several updates ahead, and blend with the nearer uploads of other rare clients.
[One cause of that is fixed](late-client-averaged-with-late-strangers.md). On the first 48 of those fleets, the worst ratio fell from 2.2 to 1.5, and the geometric mean is 0.96.
