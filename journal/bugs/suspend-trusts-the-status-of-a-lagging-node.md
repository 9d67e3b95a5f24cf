# `suspend` returns early if a node that is cut off answers its status request

**Found by** an independent tester (a model) of restores, behind a load balancer that balances each request.

**Symptom.** One node was cut off from its peers, an upload was acknowledged, and `suspend` returned within 0.3 s without a warning. After the switchover, the upload got 404.

**Cause.** [The wait](suspend-returns-before-final-backup.md) took the backup's lag from the cluster's status, which any node answers from its own replica. That node had seen neither the upload nor the suspension.

**Fix.** The wait accepts a lag only from a status that lists the federation as suspended.

**Not changed.** By reading, the wait of a move for its source's backup has the same gap. The source's disks keep those uploads until the backfill has copied them.

**Test.** `test_suspension_ignores_the_lag_of_a_node_that_has_not_applied_it`, on given statuses.
