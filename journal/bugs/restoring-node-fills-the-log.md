# A node that copied a snapshot could fill the log

**Found by** an independent tester (a model) who put the cluster under stress, as a computed lead. It was not run on nodes.

**Symptom.** No node trims for 30 minutes while one copies a snapshot. Above about 900 syncs/s, or with a smaller
`etcd_quota_bytes`, etcd is full sooner, and one slow node makes the cluster refuse all uploads for the rest of that time.

**Cause.** The wait had a limit in time, and none in bytes.

**Fix.** It also ends once the entries since its start have half of the quota. The other half is for etcd's pages.

**Cost.** A node whose copy takes longer than that starts again, until the load falls or the quota is raised.

**Test.** `test_log_is_not_kept_for_a_restoring_node_until_it_exceeds_the_quota`.
