# Two alerts stayed silent for a vanished cluster and beside a cut-off node

**Found by** an independent tester (a model) who read the deployment files.

**Symptom.** `FedkinNoQuorum` did not fire if all targets of one cluster vanished while another cluster was healthy.
`FedkinBackupBehind` did not fire while one node was cut off.

**Cause.** `absent` sees no labels, so any other cluster's series satisfied it. The backup's alert takes the least lag,
and a node without a quorum sees no new change.

**Fix.** The first compares each cluster's series with those of the last day. The second ignores nodes without a quorum.

**Tests.** `test_cluster_whose_targets_have_vanished_has_no_quorum`, `test_node_that_is_cut_off_hides_no_lag_of_the_backup`.

**Cost.** A cluster that is removed on purpose pages for a day unless it is silenced.
