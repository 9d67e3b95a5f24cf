# The control archive

The nodes write each federation's credentials, erasures, settings and phase to an object store. This entry is the cluster's side;
[resume-from-the-archive.md](resume-from-the-archive.md) is the workstation's.

## The problem

A backup cannot hold later revocations, and the disks after a rollback of every machine equal those after a restart. Both need a witness outside the cluster.
Up to 0.4.0 that was a change log on whichever workstations ran commands, and 1,600 lines inferred the order and completeness of those logs
([late-changes-and-branches.md](late-changes-and-branches.md)). Ten known issues had that cause, and 8 of 182 random command sequences ended with wrong credentials.

| Option | Verdict |
|---|---|
| More inference | A change by plain HTTP before a loss leaves no byte anywhere, so no inference finds it |
| Archive the ledger's log | It holds sketches, so an erasure would rewrite the archive. Replay depends on the node count. An outage would stop the trim and fill etcd |
| Nodes serve under a lease from the archive | It would fence syncs too, but every outage of the archive would be one of the service |
| **One chain of create-only records for each federation** | Chosen. Whoever creates the next index owns the federation, so nothing infers an order |

## Decisions

**The state machine makes the intent.** The plan had three commits: the change, an intent that fixes the record, and its confirmation. But the record is a function of the
state, and the ledger's digest already covers random batch ids, which gives a nonce. So applying a change fixes the next record, and one commit is saved. Later changes only mark their
clients, so the backlog is one record and a list of indexes. A record holds 2,000 clients at most. "Already exists" is success only if the decoded record is equal.

**Starts and progress belong to the cluster, not to each federation.** One record for each federation at a start, and one progress object for each, would be 4,096 writes per interval.
Round ids are log positions plus an offset, so one position covers them all. The objects are keyed by a random *writer id*, not by the cluster id: a copy has its original's cluster id,
and must be able to run beside it. A copy or a rollback drops the writer id and every chain in the same record that suspends the federations, before any node touches the archive.

**Chains are checked in turn, 16 per interval.** No cluster can take over while the owner's progress advances, so a new owner is likely only after a gap in it. After a gap the pass
takes 256 per interval, and a start checks all.

**The owner is watched, not dated.** A take-over waits until the progress object changes, or has stayed the same for three intervals and 2 s on the monotonic clock. Comparing its timestamp would save
those 8 s, but a clock that is ahead would take over from a running cluster. The interval is 2 s instead of the planned 10 s for that wait, and because it bounds the snapshot that can pass.

**A move's destination serves first and claims afterwards.** Claiming first would keep clients waiting through an outage of the archive. The destination has every change by construction.
It continues the chain if the head is its source's or says `moved`, and is suspended otherwise. A new federation, an upgraded one and a reset use the same step. A take-over must claim first, and the state machine enforces that.

**A rehearsal gets a new origin id.** A flag alone protects only that ledger: a backup of the rehearsal would carry its erasures into a real restore. A cluster with only copies and rehearsals creates no object.

**The URL is in `node.toml`, and only the archive's random id is in the ledger.** A URL in the ledger would need no restart, but would let the admin token make every node write to any path or host.
The nodes compare the id in their heartbeats, and use the archive once all serving ones agree. So a path on each node's own disk is reported, and completes no change.

**A copy of the archive is recognized.** `cluster up` keeps it in the cluster directory, and a copy of that directory has a well-formed chain that lacks later revocations. The progress object therefore holds the change time of the
object `identity`, which copying changes. So does `chown`; that errs toward asking.

**202, not 504,** while a change is not archived or a lease for stale reads is open. 504 had stopped lists of revocations ([the attempt](bugs/stale-model-for-old-token.md)).

## Cost

`experiments/archive/measure_cost.py`: one node, a local directory, an interval of 2 s. Each row is one run on four cores that also ran tests, so the times are rough. A revocation is the median of 50.

| Federations | Archive | Store operations/s when idle | CPU when idle | Revocation | Start |
|---|---|---|---|---|---|
| 1 | None | 0 | 1.6% | 16 ms | 3.7 s |
| 1 | Directory | 3.0 | 1.9% | 22 ms | 3.2 s |
| 4,096 | None | 0 | 78% | 83 ms | 10.2 s |
| 4,096 | Directory | 18.1 | 88% | 280 ms | 19.2 s |

Checking every chain in every interval would take 4,096 reads a second; that variant (`--check-all`) did not finish its run in 500 s. The script lifts the limit of 256 federations. At 4,096 a node is nearly saturated without an archive, which
was not profiled, so the last row's CPU and latency need another measurement once that is fixed.

## What the tests found

`tests/archive/test_rules.py` runs the real rules and chain code for three ledgers, with failed writes, replayed records, snapshots, copies, resets and take-overs. No cluster may begin to serve a token whose end was complete.

| Variant | Failing histories, of 300 with 300 steps |
|---|---|
| As built (2,755 take-overs, 1,548 fenced starts) | 0 |
| An existing object counts as written | 137 |
| A federation without a claim continues any chain | 191 |
| Activation does not wait for the claim | 278 |
| Every change during a suspension outranks the archive | 51 |

The last row was the first implementation, inherited from the change log. A rotation during a suspension outranks archived changes, because the new cluster's clock may be behind. But once that
rotation is archived, another owner can revoke its token, and the first cluster's `resume` brought it back. Failures of 600 histories, with an earlier generator:

| Attempt | Failures |
|---|---|
| None | 109 |
| The ledger forgets the precedence when it fixes the record | 34: a snapshot from before that still has it |
| The take-over looks for the token in its own history's records | 19: a token can end before it is archived |
| Records list each client's retired token prefixes, and any history counts | 0 |

That version then refused an operator who registers an old token again on purpose; an earlier record with that token now tells the cases apart.

A repeated revocation never got 204 beside a node that reached etcd but no peer: its lease kept renewing, and nobody could ask it. A node's report has its applied position, so that now counts,
and repeating a revocation does not move the position that it must reach.

Random command sequences found that a move after a restore suspended its destination (11 of 41). The destination derived the federation's credential time from its clients, and so looked
older than the head. Exports now carry that time.

Two wrong guesses were caught by reading. A node could commit the next start on top of one that another node had not yet written, and so skip its conflict; a start now follows only a written one.
And after `skip-check` the ledger overtakes the lost position, so the comparison uses the position at the skip.

Entries of version 6 were compared with release 0.4.0 once: 1,000 mutated histories with 62,998 entries gave the same digests.

## What a review found

Random faults under load (58 of them on one and three nodes: kills during a start, staggered starts, pauses, a wiped or rolled-back minority, outages, `skip-check`) suspended nothing, and none of 153 complete revocations was undone.
Reading found five faults, and each was then reproduced on real nodes:

| Fault | Change |
|---|---|
| A node did not exit while a call on the archive's mount hung, since Python joins an executor's threads | Daemon threads |
| A damaged object of the last start blocked every start, even after a reset | A reset forgets that start's nonce |
| A deletion after a move in an outage got 204 without a record, and a restore served the federation without `--undelete` | It is refused until the chain has its first record. Queueing it would need a claim for a federation that no longer exists |
| Two moves in one outage suspended the last destination | A head with the import's counter floor and an earlier round id is a predecessor |
| A clone at other addresses that started first archived its erasures and suspended the original, which 0.4.0 did not | The progress object lists the addresses; see below |

A clone at other addresses and a real move of a majority have the same bytes, and both use `cluster move`.

| Option | A real move | A clone |
|---|---|---|
| Treat it as real | Works | Revokes real tokens, and suspends the original |
| A flag for clones | Works | The same, if the flag is forgotten |
| Suspend, as for copied directories | No sync until each federation is resumed, and versions jump | Harmless |
| **Check the archive, serve, and write nothing until `confirm-move`** | Syncs work. Revocations take effect, and their error names the command | Harmless |

The last one reuses the state after `skip-check`, so the ledger needed no new record.

A second reading found five more. Each now has a test that failed on real nodes.

| Fault | Change |
|---|---|
| A revocation on a former owner succeeded with a warning, while the new owner accepted the token | The command fails if another cluster serves the federation, or has taken it over from this one. Refusing the change itself would break its repetition before `resume` |
| A damaged `identity` outlasted `reset` | The reset rewrites it, with the known id, so other clusters of the archive continue |
| `resume --rehearsal` detached the real, suspended owner | Refused while the cluster owns the chain. A clone that passes for the owner rehearses with a restore |
| Unrelated federations from before 0.3.0 shared the chain of their name | Such a federation joins the chain with which it shares a token. The digest of the initial parameters is equal for equal catalogs, and the cluster id changes with each restore |
| After a stray object `999999999999`, later records had 13 digits, and no reader listed them | The next index follows the last readable record and the objects directly after it |

## Limits

- **A clone of stopped machines that starts before its original, at the same addresses,** equals a restart, and the original then equals a rollback. The original is suspended, which `resume` undoes. Until `resume --rehearsal` the clone's changes are archived, so `resume` lists erasures first.
  Starting the original first avoids it. Copies of data directories are recognized, and write nothing.
- A snapshot of running nodes from their last interval passes the check, and can reuse versions. One with memory serves until the next check. Neither completes a change on an outdated chain.
- The archive fences records, not syncs. An old owner that cannot reach it serves until it can.
- An archive that is rolled back together with the machines proves nothing.
- Chains are never compacted, since a fenced writer could create a deleted index again. A take-over reads back only to the last owner's first record, unless a credential was changed during the suspension.
- Only local directories and MinIO were tested, not NFS or Amazon S3.
