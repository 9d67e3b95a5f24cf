# A node whose `node.toml` named no present machine never rejoined

**Found by** the project's own review, and listed as a known issue. The case with an intact disk was found during the fix.

**Symptom.** After a growth from one node, node 0 with an empty disk and its first `node.toml` exited. After the replacement of all its peers, a node waited forever, with an empty disk or an old one.

**Cause.** A node connects only to the members in `node.toml` and in its ledger. The present machines connect to it, but calls go one way.

**Fix.** A node that serves in a quorum sends its members to each peer whose heartbeat has an earlier generation. The peer links to them if they include its own machine, and then copies the ledger as from a known peer.
A single node with an empty disk listens for 2.5 s before it exits. A disk with data gains no node index, so [an old quorum](restored-node-splits-grown-cluster.md) still exits unchanged.

| Rejected | Why |
|---|---|
| Rewriting `node.toml` | The unit and the chart make it read-only |
| Saving the announced members, and restarting | After a restore from older copies, that file would stop the restored nodes |
| Announcing without a quorum | One later machine would replace the ledgers of a cluster that is being restored from copies |

**Cost.** A single node without a log reports that 2.5 s later.

**Tests.** `tests/cluster/test_outdated_members.py`.
