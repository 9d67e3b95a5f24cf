# Two histories could mix, and nodes never compared their states

The common explanation of several bugs. Raft assumes that there is one history, that a disk never goes back, and that applying the same entries gives
the same state. Nothing checked any of the three.

## An id for each history

A bootstrap, or a quorum of copied disks, begins a history (`cluster/membership/history.py`). The id is in `etcd/membership`, and nodes exchange it with
their disk versions, before etcd starts. Only peers of the same history are witnesses, and only their versions are merged.

| Disk | Peers | Decision |
|---|---|---|
| Bootstrap marker | One has a history | Adopt it. The disk check then catches a marker written by mistake |
| Bootstrap marker, or a copy | A quorum of the same kind | The lowest index chooses an id, once all have answered or after 3 s. The others adopt it |
| A copy | A quorum of originals | An old disk: new member, new incarnation |
| Any | A quorum in a history that began with copies, of which this disk has seen no later version | New member. The ledger stays, if its digest agrees |
| Any other | A quorum in another history | Exit, and change nothing |

A copy is recognized by the disk marker, as before, but now before it votes. The marker's inode and birth time also name a founder, so that a second
restore of the same archive is not taken for the first.

The suspension after a restore no longer depends on counting reports in the ledger. Every node of a history with founders commits one record with its id
before it serves, unless the state has that id already.

**A node that never stopped** passes no check at a start. It exits within a second of seeing the other history, but its etcd is faster than that. After a
bootstrap the id is part of etcd's cluster token, so the members reject each other. Copies keep their cluster and member ids, so the founders
instead raise their Raft term to the Unix time in milliseconds, with the message that starts an early election. The old member can then win no election.
Until its node exits it still answers the leader with its own commit index. On etcd 3.6 that made the leader panic with `need non-empty snapshot` in most runs,
and the cluster stalled for its restarts; no entry was lost. Nine runs on 3.4.23 showed no panic.
Copies have since got [a cluster id of their own](running-survivor-wins-first-election.md).

| Considered | Why not |
|---|---|
| Setting the disk aside and rejoining by itself | It doubles the disk's use, and keeps erased data where no purge looks. If the operator has bootstrapped by mistake, the survivor is the only copy |
| The id in `ledger.sqlite` too | The digest already differs for any other history, and for more |
| Every founder proposes, and the lowest id wins | A node can switch after another has counted it. That would have replaced a member in some plain bootstraps |
| Removing or retiring the absent members | Five nodes would commit on two disks. A retired member still reaches the others |
| Stopping etcd during every partition | It loses the race after a pause, and slows every recovery |

## Comparing members

A position is the member's own revision. After each start of etcd, and before the node counts as a voter, `verify_member` reads the last entry from the local
member and the same revision from the others. f that agree admit it. It is replaced only if f + 1 differ from it *and agree with each other*, since otherwise three
different members would all give up their data. The reader protects itself too: a new watch repeats the last entry, and a committed position below
one that was delivered excludes the member. Every connection is bound to the local member's cluster id.

## Comparing ledgers

Each entry of version 4 advances a digest in the state: the entry's batch id, each record's outcome (applied or not, upload id, round id, ordinal, version), and the
cluster's counters. No earlier release can apply such an entry, so all nodes begin at the same position, whenever they were upgraded.
It does not hash the state itself. That would cost time in proportion to the clients, and any field whose order depends on a restart would raise a false alarm.
A difference in the state therefore shows only when it changes an outcome, at which point it has been answered at most for a second.

A node asks its peers for their digest at its own position, before it serves or exports and then every second. A peer whose log ends earlier says so.

| Result | Action |
|---|---|
| f peers agree | Serve |
| f + 1 peers have one other digest | Exit as for a damaged `ledger.sqlite`. The next start moves it to `damaged/` |
| A peer differs, and no quorum agrees | Stop serving and exporting, and discard nothing |
| No peer knows | Keep the last result. A starting node may export, since its only peer may need a snapshot before it can agree |

## Costs

- A node on a copied disk needs a quorum of the others. One copy beside one dead node of three used to serve, and now waits.
- A node that is not there within 3 s when a majority starts from copies gets a new member, [if the others have a quorum](late-copy-gives-up-needed-member.md).
- A start needs f other members' client ports, and f peers that have applied the log.
- A change of member can wait up to 0.1 s more for etcd's watch, which now starts in the past (read in etcd's source, not measured).
- One small hash for each entry, and one call to each peer each second.

## What went wrong

- A node went on as soon as it had proposed an id. On overloaded cores a call timed out, two nodes proposed, and the loser exited at a plain first start.
  A choice now counts only once a quorum has made it. A disk that has not run may change to the quorum's, or to the lowest id if all have chosen and no quorum agrees.
  With that, 133 first starts of 3 and 5 nodes on four overloaded cores had no failure and replaced no member. The loop was not run without the fix.
- The migration gave a history only to disks whose version had risen. A one-node cluster never advances it, and waited for peers. The fixtures of 0.1.0 showed it.
- The first check of a checkpoint compared `max(upload_id)` in Python, and a flipped bit made that a string. The existing bit-flip test showed it.

## Suspicions that were read and not shown

- A member that answers but has no leader stays `ready`. Its node works through other members, but the cluster has less slack than the status says.
- Bootstrapping one node again fails once a peer has recorded its disk version. All nodes must then be emptied together.
- etcd before 3.4.31 can skip or repeat events of a watch. The reader checks each position, so that costs a change of member and a false `etcd_member_corrupt`.
- etcd before 3.4.38 and 3.5.23 can corrupt its database when a defragmentation meets a snapshot. Such a member fails its next start or the comparison.
  Debian 12 has 3.4.23, so these releases stay admitted.
