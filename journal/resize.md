# Resizing by sealed logs

## The problem

Another node count meant a second cluster with a new address and CA, which stranded every store that was offline. Three things had a fixed size: the etcd cluster,
the layout of the fragments ([layouts](layouts.md)), and each process, which took N from `node.toml`.

## Membership calls, or a second log

| Option | How |
|---|---|
| Membership calls | Add each node as a learner and promote it, or remove it |
| Sealed logs (chosen) | The target founds an empty etcd cluster. A record seals the old log, and positions continue in the new one |

`experiments/membership/compare.py`: etcd 3.4.23 alone on loopback, 100 writes of 2 KB a second, four shared cores, median (maximum) of three alternating runs.
The second design is timed without the seal, which is one more commit and a checkpoint.

| Change | Calls: duration | Longest write gap | Calls, of them rejected | Second log: duration | Longest write gap |
|---|---|---|---|---|---|
| 1 to 3 | 0.34 s | 0.05 (0.07) s | 8, 4 | 0.37 s | 0.02 (0.03) s |
| 3 to 5 | 0.32 s | 0.04 (0.05) s | 8, 4 | 0.34 s | 0.04 (0.06) s |
| 3 to 15 | 3.0 s | 0.05 (0.10) s | 60, 36 | 0.96 s | 0.04 (0.07) s |
| 15 to 5 | 0.27 s | 0.08 (0.53) s | 10, 0 | 0.47 s | 0.05 (0.06) s |

I expected the calls to be slow and disruptive. They are neither: both designs are negligible beside copying the data. The choice rests on failures.

- The calls pass through every size. The script kills the added member at two voters: the first can then neither write nor remove it. Before the switch, a second log can lose any nodes.
- The calls have no precondition, so they cannot be tied to the conversion of the fragments. A seal is a record whose rule checks that.
- One node has an embedded log, which needs a hand-over in either design.
- Disk witnesses, histories and start order all count quorums of a fixed N. With one instance for each generation they did not change.

The price is two more ports, and that everything that touches the log must know of the seal: barriers, appends, trimming and the purge.
The code that edits etcd's files and relays Raft is still there. A seal needs a quorum of the old log, and that code serves the cases without one: a majority that moves, or starts from copies.

## When to switch

The first draft required every node of the target. One dead machine then blocked every resize, including the one that should replace it.
Now the rule is the promise itself: the converted nodes' fragments, at the standard parity, must survive any minority of the target. For full copies a majority is enough, for nine nodes
eight, and for fifteen twelve. New machines must all have started, or three nodes would switch to five of which two never existed.
I first counted the wait for an absent node from the step's start. A cluster then switched from one node to three while an added one was restarting, and one more failure stopped it for 7 s. Each absence now gets 10 s.

While uploads must be durable in both configurations, the target's failures would refuse them. So a target without a quorum returns the resize to `joining`.

## Replacing a machine

| Option | Verdict |
|---|---|
| Stop it, and repair an empty one | The node is down for the whole repair: three nodes then tolerate no failure for hours |
| Run the new machine under a spare index, and renumber at the seal | Replaces any number at once, and a single node. Every link, placement and grid would need a mapping, and each renumbered process a restart. Not built |
| A standby with the same index (chosen) | It connects outward and copies, while its peers stay linked to the old machine. They change over when `converting` begins |

Two machines with one index need an identity, which is the generation that added each. Addresses do not serve, since `node.toml` may name proxies.
The old machine keeps its vote in the old log and its data until the seal, so a failed replacement costs nothing.

## The store that slept

A client used to ignore lists of more nodes than its credentials had, to respect an operator's choice of route. A resized cluster now sends its node count, which lifts that.
That does not help a client that slept: it knows only the first address, and no protocol can reach it. So only the highest indexes are removed, and node 0 keeps its address.
It still needs that node up for one sync. In the first run a cached header hid the added nodes, and 33 syncs waited 6 to 10 s for the wiped node 0; with the header the longest of 1,951 took 0.46 s.

## What was wrong

| Found by | Defect |
|---|---|
| Counting the error events of a run that had passed | A node that joined a single node saw that all N - 1 = 0 peers had a history gap, and closed its own without copying. The scenario now fails on that event |
| A run from 15 to 5 nodes with two of the five down | Clients cut their list to twice the new node count, and so kept ten removed nodes and no remaining one. Four syncs took 15 s. Healthy endpoints are now never dropped |
| Reading the users of the log | The purge chose its method by the log's class, and used absolute positions. After the change it would never have finished on one node |
| The simulation of the steps | An upload that commits at a take-over can count the old machine. If its other holder is wiped then, the new machine finds it lost, and the switch would erase the last copy. A replacement that finds a new loss now suspends the resize |
| Reading | An import named no layout, so after a seal its holders would have been checked against the wrong grid |
| Reading | Two members renewed one disk marker, through the same temporary file. An empty marker looks like a copied disk |
| Reading | Ports alternate, so a node that slept through two resizes could have read another generation's entries at its own positions. Watches now check etcd's cluster id |
| Reasoning about old disks | After 3 to 7, the first three nodes are a minority, but a quorum of the old log. With old disks and old `node.toml` files they know no other node. They now exit when a later node connects to them |
| Reading | The log was trimmed as soon as all members had a position, so a joining node with a large snapshot would have taken snapshots forever |

An independent review found these, each with a test on a real cluster that failed first. Most come from one node index with two machines, of which a peer links to one.

| Defect | Fix |
|---|---|
| A cancelled replacement erased its data at once. After one lost disk it had the last copy of acknowledged uploads | It waits for a quorum of other nodes without a backlog or a loss. Refusing the cancellation instead would race with the loss |
| During a take-over, a node that restarted while another was down or wiped never served again. It was linked to the new machine, which is no witness in the old log | It links to both machines in turn until it has joined. Linking only to the old one would strand a node that has missed the seal. The new machine confirms no digest either, but the next fix ends that wait after 10 s |
| If the replacement and one of three nodes failed, no node had a quorum of peers, so none suspended the resize, although the log had a quorum | Any serving node may suspend then |
| A disk from the middle of a resize knows the target's generation, so both checks for old disks passed, and a former single node served from the sealed log | The target's `node.toml` on a kept machine requires the seal. A node whose log lacks a peer's seal after a read barrier exits |
| With `etcd` as a symbolic link, deleting the old log stopped the node at every start | A link or a mount point is emptied |

The second fix left its reverse: in `joining`, the old machine is no witness in the next log, so a wiped node of three never rejoined that log, and the resize waited until the test's timeout of 120 s.
Alternating there too would have linked a serving node to a standby for half of the time. The cause of both was one link for two machines. A node now keeps a second link to the
machine that does not act, for the calls of that machine's log, and the alternation is deleted.

A `ConvertedRecord` stays valid as long as the incarnation, which corruption does not change. So the seal now also needs the heartbeats of a durable subset to report
no repair in the target's layout. Requiring it of all nodes was rejected without a run: one slow node that keeps missing frames could delay the seal forever.

A node cannot rewrite its `node.toml`, which is read-only under systemd. It saves the members in its data directory instead, so the file matters only after the disk is lost.

## Results

`python -m faults resize DIRECTORY SIZES`: library clients with TLS and 2,048 parameters, 8 to 10 syncs a second, on four cores that other tests also used. After each size a minority
is wiped and every upload is read. One client syncs only before the first resize and after the last. Each row is one run. None violated a promise, and no `sync` raised.

| Sizes | Faults | Syncs | Median | p99 | Longest |
|---|---|---|---|---|---|
| 1, 3, 5, 9, 15, 5 | The wipes | 2,211 | 0.08 s | 1.5 s | 4.3 s |
| The same, at a later commit | The wipes | 2,752 | 0.13 s | 1.6 s | 2.8 s |
| 1, 3, 5, 9, 5, 3, 1 | Also a minority in each step | 1,951 | 0.03 s | 0.23 s | 0.46 s |
| 5, 9, 15, 5, with 50,000 parameters and 4 syncs a second | Also a minority in each step | 1,496 | 0.14 s | 1.3 s | 1.9 s |

In the first row the resizes took 7.5, 7.3, 8.5, 22 and 7.7 s, mostly to start processes, and no sync during them took over 2.5 s. The three above 3 s met etcd elections while
seven wiped nodes rejoined, at a load average of 170.

`python -m faults run DIRECTORY --nodes 3 --resize-from 1 --faults 45` ran 47 faults on a resized cluster, with power cuts and a start from copies, without a violation.

Later runs, one each, on four cores. No promise was violated, and no `sync` raised.

| Sizes | Faults | Syncs | Median | p99 | Longest |
|---|---|---|---|---|---|
| 3, 5, 3, with 200,000 parameters and 26 syncs a second of 30 offered | The wipes | 3,598 | 0.38 s | 1.8 s | 2.4 s |
| The same at 20 offered, beside four test clusters on those cores | The wipes | 2,287 | 0.22 s | 2.8 s | 3.2 s |
| 5, 9, 5, with 200,000 parameters and 11 syncs a second | The wipes | 986 | 0.11 s | 1.9 s | 2.2 s |
| 3, 5, 7, 3, at 6 syncs a second | `--step-faults=partitions`: a minority for 3 or 15 s in each step | 1,225 | 0.04 s | 0.42 s | 0.59 s |
| The same | `--step-faults=upgrade`: a third of the nodes in each step, and `finalize` after each size | 1,083 | 0.06 s | 0.53 s | 1.4 s |

In the first row, the longest sync began in the first 3 s, when all 100 clients started at once, together with the first resize.
After one partition, a node of the minority committed a `suspend`. The resize converted again and was sealed 0.8 s later.

Not measured: a conversion of many gigabytes, its effect on a burst, and anything between machines.

## An old quorum after a growth

A review found by reading that a quorum of the earlier size, started from snapshots of whole machines and isolated from the added nodes, acknowledges uploads that are lost.
I expected to need a fence with the configuration's generation. `tests/server/test_old_quorum.py` reproduces the case (one node grows to three, and with an archive also three to five), and shows that two existing checks already cover most of it:

| Case | Result |
|---|---|
| With an archive | No peer serves, so the node checks the archive, whose progress is ahead of its ledger. It suspends its own copy, and writes nothing that affects the grown cluster |
| No archive, a client that has synced since the snapshot | Its upload states `Min-Version`, and is a conflict |
| No archive, any other client | Acknowledged, and lost when a later node arrives |

In the last case every byte that the node and the client can read equals that of a cluster that crashed at the snapshot and never grew, which must serve. A generation in the client's requests would
add only the clients that have contacted the new nodes without receiving a model. Refusing every start of all nodes without an archive would turn each power failure into an outage that needs an operator.
So it is the same limit as a rollback of every machine without an archive, and the test asserts it.
