# Leads on the cluster and the ledger

From independent testers (models) who read or tested membership, etcd and the ledger. [storage-leads.md](storage-leads.md) has those on the storage, the holders and the maintenance tasks.
"By reading" means that no run backs the result.

## The ledger

| Lead | Result |
|---|---|
| The embedded log has no checksums | [Fixed](embedded-log-has-no-checksum.md) |
| `EDQUOT` in a checkpoint, or a full disk at the end of a history gap, stops the node | [Fixed](disk-quota-stops-node.md) |
| No free inode is not taken for a full disk | [Fixed](disk-without-inodes-stays-ready.md) |
| One node on a full disk exits with `disk I/O error` | [Fixed](one-node-cannot-start-on-full-disk.md): the error names the cause |
| The audit hangs on a damaged `retained_uploads` | The index [no longer spreads](damaged-index-spreads-and-loses-upload.md), and by reading, `list_retained_uploads` raises for a page that does not advance |
| A shorter history retention is one long transaction | [Fixed](shorter-history-retention-fills-disks.md) |
| A sender never verifies its history rows | [Fixed](damaged-history-blocks-repair.md) at the receiver. A row that is damaged on every peer keeps the node `repairing`, on purpose |
| Concurrent creations exceed SQLite's row limit | [Fixed](concurrent-creations-overflow-checkpoint.md) |
| 15 concurrent creations of 64 MiB take over 10 GB | No longer so, probably since [refused requests are freed](refused-uploads-stay-in-memory.md). On one node all 15 succeeded, with a peak of 5.8 GB and 2.8 GB afterwards (one run). The manual's sizing now includes the initial parameters |
| Another cluster's `ledger.sqlite` is accepted | [Fixed](foreign-ledger-is-served.md) |
| A page of history outlives an import | [Fixed](history-page-outlives-restore.md) |
| A foreign ledger, or that of a stuck founder, is merged behind the trim point | [Fixed](snapshot-keeps-rows-of-earlier-history.md) |
| The comparison of digests ignores histories | [Fixed](survivor-marks-its-ledger-damaged.md) |
| A node that differed from two peers exports nothing while one stays down | True, and [on purpose](trusted-ledger-is-never-exported.md): it takes three different ledgers, and only the operator knows which to trust. The manual now names the restart |
| A superseded node exits within an entry | [Fixed](superseded-node-exits-within-an-entry.md) |
| A requester waits 1,800 s for a sender whose disk hangs | [Fixed](hanging-sender-blocks-snapshot.md) |
| A node with an unreadable page needs a second start after a power cut of all | True, and the [cost of keeping a file](transient-ledger-read-error-stops-cluster.md) that may be the last. The exit says what to do, and the systemd unit restarts it |
| Under etcd's quota alarm, the first uploads get 504 and later ones "no quorum" | Both are right, by reading. etcd also returns that error for a value that it has stored, so the first outcomes are unknown. The later ones are refused, and `no_quorum` is documented to include a node that cannot commit. The log has `etcd_quota_exceeded` |

## Disks and histories

| Lead | Result |
|---|---|
| Without birth times, a restore in place can go unnoticed | [Fixed](restore-without-birth-times-is-not-detected.md) |
| btrfs loses a birth time in a power cut | [Fixed](power-cut-on-btrfs-looks-like-a-restore.md) |
| `EIO` in the marker or the membership file ends every start | [Fixed](read-error-in-membership-files-ends-every-start.md) |
| A returning node overwrites a majority on copies at a later election | [Fixed](returning-node-overwrites-majority.md) |
| The documented repair of a failed bootstrap fails | Refuted by a tester's runs. By reading, a node that is bootstrapped twice rejoins once the others have a quorum |
| A resumed disk acknowledges entries that it lacks | [Fixed](resumed-disk-with-extra-entries.md) |
| The log's commit index lags, so a late disk with one extra batch still resumes | True, and without loss, by reading. Raft starts from that same index, so it replaces the batch and acknowledges only what it stores. If etcd or the ledger had applied the batch, the comparisons keep the node from serving, and rebuild it once the founders have a quorum. It resumes only while they have none |
| An empty disk adopts a losing proposal and exits | [Fixed](empty-disk-refused-after-losing-proposal.md) |
| One of five copies is a founder of neither proposal | [Fixed](late-copy-gives-up-needed-member.md) |
| A founder that has not run and a late copy wait for the other founder | True, by reading, if that founder fails between the choice of the history and its first disk check. No node has been `ready` then, so nothing is acknowledged. They go on when it returns, or start from the copies again |
| One copy, one lost disk and one original stay down | True: that is two failed disks of three. The manual now says that such a copy counts as lost |
| A moved node that is bootstrapped by mistake exits | [Fixed](unstarted-node-cannot-join-after-copies.md) |
| A node at another node's old address abandons its member | [Fixed](live-swap-abandons-member.md) |

## etcd

| Lead | Result |
|---|---|
| A dead node's name that does not resolve delays a replacement by 30 s | No longer so, by reading: a learner [starts from its own log](frozen-node-delays-replacement.md), and etcd validates the members' URLs only when it has none |
| A slow name lookup prevents every link | [Fixed](silent-first-resolver-blocks-rejoin.md) |
| A member without a leader stays `ready`, and its node is advertised | [Fixed](isolated-etcd-member-is-ready.md). A node that cannot commit is not advertised |
| A node whose link drops packets above 1,400 bytes stays `ready` | No longer so. With that rule on its three ports for 35 s, it was `no quorum` and the status exited with 3 in all five calls (one run) |
| A member with shifted revisions seeds another | [Fixed](replaced-node-inherits-shifted-revisions.md) |
| Old releases skip or repeat a watch's events | By reading, the reader checks each position and changes the member. That costs a false `etcd_member_corrupt`, whose remedy applies only if it recurs |
| 3.5.0 to 3.5.2 are admitted | [Fixed](restart-after-disk-replacement-destroys-cluster.md) |
| A defragmentation can corrupt the database or panic | Not run. It affects one member, which then fails its start or the [comparison](histories.md), and is replaced beside a quorum |
| `ID removed` and `ID exists` at a replay on 3.6 | Seen once, and not repeated by the tester. It fits [the replay of a learner's URL](restart-after-disk-replacement-destroys-cluster.md), which is fixed |
| The edit of the log for 3.6 fails silently on a full disk | [It is logged](wal-edits.md), and repeated at each start. Not run |
| 3.4 campaigns on `MsgTimeoutNow` with unapplied membership changes | True in `stepFollower`, as for etcd's own transfers. No unsafe sequence is known: a follower sends nothing before it has applied the changes that Raft has handed over (`waitApply` in `etcdserver/raft.go` of 3.4.23), and the node asks only the member with the highest index |
| Leftover snapshots survive a purge | [Fixed](erased-data-stays-in-broken-wal.md) |
| etcd's database had not shrunk 60 s after a lagging node resumed under the quota alarm | Seen once, on overloaded cores, and not traced. Nine more runs took 6 to 7 s. The trim waits up to 60 s for a lagging node, which may explain it |

## Others

| Lead | Result |
|---|---|
| `signals_failed` on a node that has not joined | [Fixed](signals-log-error-before-join.md) |
| A node that starts without free space is `joining` | On purpose: `disk_full` says that a node serves reads (`test_full_disk_is_reported_before_the_node_has_joined`). The metric and the log have the cause |
| numba may free an array before its system call | No longer so, by reading: each such array is used after the call |
| `Channel.close` leaves an error in OpenSSL's queue | Refuted by the tester on 3.0.19. Not examined on 1.1.1 |
| A retry with `Fedkin-Digest` has no `Server-Timing` | [Fixed](retry-lacks-server-timing.md) |
| Readers at 8 KB/s hold their admitted bytes | [On purpose](slow-readers-abort-each-other.md), down to the documented 64 kbit/s |
| Five uploads took up to 6.4 s under 25% packet loss and a lost quorum | Seen once, and not examined further. See [late syncs](late-syncs-under-combined-faults.md) |
| A node's memory grows under faults | Repeated, and it flattens. Beside 168 wipes, kills and pauses of its two peers, with audits, a node's anonymous memory was 267 MiB after 1 minute, 436 after 8 and 453 after 19, two thirds of it in huge pages. That is within the documented 1 GB. The remaining 1.5 MiB a minute, and the rise from 39 to 45 threads, are not traced |
| A layer of exactly two trained scales and two biases is taken for a batch normalization | [Shown, and fixed](trained-variance-is-ignored.md) |

The other leads of the last tester are in [store-agent-leads.md](store-agent-leads.md) and [admin-leads.md](admin-leads.md).
