# A node from before a growth acknowledged uploads until a later node connected

**Found by** an independent tester (a model) of resizes.

**Symptom.** In 3 of 13 starts from an old snapshot, node 0 acknowledged an upload and then exited. The cluster lacked the upload.

**Cause.** It served as soon as its log was open. The added nodes connect once in each heartbeat interval.

**Fix.** Without a serving peer, a node listens for 25 heartbeat intervals first. A peer replaces a silent link after 20. The first start of an empty ledger does not wait, since it has
nothing to roll back. See also [the announcement](restored-node-splits-grown-cluster.md).

**Limits.** An old quorum that no later node can reach still serves if there is no archive.

**Cost.** A restart of a one-node cluster, or of all nodes, serves no earlier than 2.5 s after it listens.

**Tests.** `tests/server/test_restored_generations.py`. The tester's script acknowledged nothing in 25 starts.
