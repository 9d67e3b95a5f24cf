# Three fixes write to etcd's write-ahead log

The common explanation of [a frozen node's delay](frozen-node-delays-replacement.md), [a survivor's messages](running-survivor-wins-first-election.md) and
[the panic of 3.6](restart-after-disk-replacement-destroys-cluster.md). etcd has an interface for none of them. The format is the same in 3.4.23, 3.5.30 and 3.6.18, on which the tests ran.

Each record has a CRC-32C over all data before it, across files. Rewriting the chain would not be atomic, and would need a fast CRC. A CRC is linear, though, so an edit can keep
its record's CRC if about 32 other bits are free to change (`cluster/etcd/wal_edits.py`).

| Edit | Free bits | Write |
|---|---|---|
| An empty log for a learner | None needed | A new file |
| The cluster id, which only the metadata record of each file holds | The id itself. All bytes but its last come from the history's id, and 32 bits are then solved for. So about 24 bits depend on the history, all members get the same id, and a repetition changes nothing | Within the first sector. After a crash the next start completes it, before etcd runs |
| `https` becomes `hTtps` or the like in a learner's addition. etcd compares URLs as text, and parses schemes in any case | The id of the request that proposed it | The file is replaced atomically |

The first plan for the URL was a user name in the room of a superfluous JSON field, but only a promotion has that field.

The last edit needs space for one file of 64 MB. An independent tester (a model) read that its failure was silent. The node now logs `etcd_wal_not_edited` and still starts etcd, which most such logs do not stop.
By the code, an etcd that panics keeps its data, since the trial with an empty member needs the same space, and each restart repeats the edit. That was not run.
