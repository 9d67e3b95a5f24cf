# A node that returns

## Problem

Raft assumes that a member never forgets a vote or an entry. A wiped or restored disk breaks that. With three
nodes: an entry commits on A and B, B is restored from last night's copy, A is down, and B and C elect a leader
without the entry. etcd does not protect against this. It panics when a leader happens to know that the member
had more, but a new leader does not know.

Three decisions follow: how to detect an old disk, how to replace a member, and who may found a cluster.

## Detecting an old disk

| Option | Why not |
|---|---|
| Compare the Raft position with the peers' | An honest node that was down is behind too. The position does not tell "missed" from "forgot" |
| Keep a boot counter in etcd | After a restart of all nodes, nobody could read it before voting |
| Replace the member at every restart | Needs no detection, but a full restart has no quorum to do it, and every restart would discard a good copy of the log |
| **A version on the disk that peers remember** | Chosen |

The version rises at every start, before etcd runs, and at least f peers record it. That catches every copy of
a stopped node. It also rises every second, for snapshots of a running node. Nodes exchange the whole vector of
versions, so knowledge reaches a peer that was down or wiped.

Details that were easy to get wrong:

- A node announces only a version that it has synced. Otherwise a power loss would look like a rollback.
- It does not advance its version before the check. Otherwise an old disk passes after enough restarts.
- The verdict is saved, so that a second start with fewer witnesses cannot overturn it.
- A counter alone fails after a wipe: the new disk starts at zero, and a peer that was away remembers a higher
  number. The version is a pair that begins with the Raft index at which the member was added.
- The file is inside `etcd/`, so that restoring only that directory is detected too.

Segment offsets are not part of the version. Every node compares its fragments with the ledger after a start.

## Replacing a member

etcd's documented order is remove, add, start. Two wiped nodes of five that do this together leave three voters,
and a commit is then on two disks, which is not "any minority". Replacements have to be serialized.

| Lock | Why not |
|---|---|
| A lease | A paused holder removes its member after the lease has ended |
| A record in the ledger that names the member to remove | Safe. But if that node dies after its removal, no other node can be replaced until it returns |
| Add a voter first, then remove the old one | Needs no lock, but with N + 1 voters the quorum is larger, and a second wipe of the same node loses it for good |
| **etcd's limit of one learner** | Chosen. etcd checks it when it applies the change, so it is atomic |

The learner has to come first, and etcd refuses a second member with the same URL. So the node *retires* its old
member by pointing its URL at a Unix socket that does not exist. It then adds the learner and catches up while
the voter count is still N. Only then does it remove one retired voter and promote itself, a few milliseconds
apart. If a node dies between those two steps, the next one removes its learner after 3 s, finds N - 1 voters and
is promoted without a removal. The surplus retired member is removed by whoever comes next.

Requests of a paused node can arrive late. [That has its own file](bugs/paused-replacement-removes-second-voter.md).

`strict-reconfig-check` is off, because it refuses to add a member while any voter is unreachable, and the retired
one always is. etcd also promotes a learner that has 90% of the log, so the node compares revisions itself.

etcd's old data is deleted only after a quorum has accepted the learner. A crash whose output names the environment
(no space, port in use, SIGKILL) never leads to a replacement, and other crashes only after three in a row.

## Founding a cluster

A `--bootstrap` flag or a field in `node.toml` would survive the disk, and a wiped majority would found a second
cluster. The permission is therefore the first state of the membership file, written by a separate command into
an empty data directory. It goes through the ordinary disk check with version (1, 0), so a marker written by
mistake is just an old disk.

## Results

`experiments/ledger_log/stress_membership.py` kills, wipes and rolls back a minority under appends, and again
within 0.6 s of its start, so that replacements are interrupted. The machine was shared and overloaded.

| etcd | Nodes | Rounds | Learners | Old disks detected | Acknowledged entries lost | Longest recovery |
|---|---|---|---|---|---|---|
| 3.4.23 | 5 | 20 | 38 | 14 | 0 of 12,080 | 10.9 s |
| 3.5.16, TLS | 3 | 25 | 52 | 14 | 0 of 6,193 | 6.2 s |

With TLS, 7 wiped nodes of 15 were all voters again 6 s after their start, and 15 of 31 after 21 s.

With the disk check disabled, the three-node case at the top of this page elected a leader and served 5 of 10
acknowledged entries. It is now a test.

On a full 700 MB tmpfs, etcd exited repeatedly while its node appended through the other members. It kept its
member ID and voted again 10 s after space returned, and likewise after a restart of the node on the full disk.

## What went wrong

- **A frozen node blocks a replacement.** A joining etcd asks every member for its version, and that request has
  no timeout in 3.4.23 or 3.5.16. With TLS the handshake times out, and the replacement took 13 and 18 s. Without
  TLS it had not finished after 120 s. Nothing outside etcd can skip the request. Letting the node answer clients
  before it votes would hide this, but an operator who follows `/readyz` would then wipe the next node too early.
- **Ready too early.** For that same reason it was a mistake to report an intact node as joined once its disk had
  passed the check. It now waits until its etcd answers.
- **A new machine has no data directory.** Every test emptied the directory, so none noticed that a node crashed
  when it did not exist. Following the deployment guide did.
- **NOSPACE never cleared.** The first version defragmented when `dbSizeInUse` was low. After a trim under the
  alarm it never did, and the test timed out. bbolt releases freed pages only in later write transactions, which
  the alarm refuses. Under the alarm the node now defragments unconditionally, at most a tenth of the time.

## The thresholds of release 0.5.0

The manual says what an operator does. These are the node's own reactions.

| Failure | What happens |
|---|---|
| Pause or partition | If the node led etcd, commits stall for about 0.2 s, or 0.1 s after a crash of its process, since the nodes start an election before `election_timeout_ms`. After a pause the node is `joining` until it has caught up |
| A slow machine | The status calls it slow. It hands over etcd's leadership within 5 s |
| etcd crashes or freezes | The node uses another member. It restarts a crashed one, and a frozen one after 25 s |
| `etcd/membership` or `disk-marker.1` has a bad sector | The node takes its disk for an old one or a copy, and replaces its member. For the first file it exits instead while the others have no quorum |
| etcd's data is corrupt | After three failed starts the node replaces its member, if etcd runs on an empty directory and the others have a quorum. It also replaces one that starts with another log than theirs |
| `ledger.sqlite` cannot be read | A running node exits. At its start it copies a peer's if the others have a quorum. Otherwise it keeps the file, and starts once that is readable |
| `ledger.sqlite` is damaged, or differs from a quorum's | A running node exits. At its start it copies a peer's. With a damaged or unreadable page, it exits and keeps its file while no peer has the whole history up to the log's trim point. A start checks all pages of a copied file, and of any up to 256 MiB. A one-node cluster needs a backup |
| A file in `ledger-history/` is damaged, unreadable or deleted | The node logs `history_damaged`, and is `repairing` until it has those rows from a peer. It answers `unavailable` for them meanwhile, and a one-node cluster does until they expire. If no node has them, purges fail, and so does the copy to a replaced node, until they expire or you restore the federation with `--replace`. A damaged `.journal` at a start counts as a damaged `ledger.sqlite` |
| A fragment is corrupt, unreadable or deleted | The node rebuilds it, and keeps the old bytes until then. Without another copy the upload is `unavailable` for 5 minutes of read errors, and then [lost](../docs/recovery.md#more-than-a-minority-of-disks-is-lost) until it is readable again |
| The log's disk is full or hangs | The node drops log lines |

A copied disk votes only in a timeline of copies from the same stop. If it starts after that timeline has begun, it gets a new member, unless the others lack a quorum for 10 s.
A copy that was made after the timeline began also waits for all nodes that founded it. Of the members whose Raft logs are behind another's, at most f start before there is a quorum.
If three nodes replace their disks in close succession and a request to etcd is delayed, etcd can have N - 2 voters until the next promotion.
