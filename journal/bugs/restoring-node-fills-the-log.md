# A node that copied a snapshot could fill the log

**Found by** an independent tester (a model) who put the cluster under stress, as a computed lead. Another, who tested the server's fixes, broke the first fix on real nodes.

**Symptom.** No node trims for 30 minutes while one copies a snapshot. Above about 900 syncs/s, or with a smaller
`etcd_quota_bytes`, etcd is full sooner, and one slow node makes the cluster refuse all uploads for the rest of that time.

**Cause.** The wait had a limit in time, and none in bytes.

**A failed attempt** counted the bytes of the entries since the start of the wait. A restart of the restoring node, or one missed heartbeat, reset that counter although nothing was trimmed.
A full log applies no entry, so the counter then never reached its limit. With a quota of 12 MiB, two healthy nodes of three refused all uploads until the script ended, 120 s later.

**Fix.** A node does not wait while its etcd member uses half of the quota, has the NOSPACE alarm or gives no status. In the tester's script, etcd then peaked at 9.3 MB with the restart and 8.7 MB with pauses, and no upload failed.
The first trim follows up to 60 s later. Recording the quorum's positions during the wait would save that time, but those 60 s also let a node catch up after its snapshot.

**Cost.** A node whose copy takes longer than that starts again, until the load falls or the quota is raised. The log of a single node has no quota, so only the 30 minutes limit it.

**Tests.** `test_log_is_not_kept_for_a_restoring_node_until_it_exceeds_the_quota`, `test_missed_status_of_a_restoring_node_does_not_fill_the_log` and `test_quota_usage_counts_the_used_pages_of_a_member_that_accepts_writes`.

**Open.** An independent tester (a model) who read that fix found an outage of 9 to 11 s, instead of 25 s, with a quota of 4 MiB. The first trim follows the end of the wait by 60 s, so a quota below about 130 s of entries still fills.
Sampling the positions during the wait was rejected by reading: the node that has just received its snapshot needs those 60 s to catch up. `test_log_with_a_small_quota_is_trimmed_before_it_is_full` is a strict xfail.
