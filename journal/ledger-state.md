# The ledger's state: in memory, with SQLite checkpoints

## Problem

Every node applies every record, so the cost of one apply is paid N times for each sync. The state is also
large. Fenlow makes about 800,000 uploads a day, and receipts and lineages stay for 90 days: 72 million rows
of each. Deduplication has to be exact for all of them, and the state machine has to be deterministic even
though nodes delete history at different moments.

## Options

**A. The state machine reads and writes SQLite directly, on the event loop.** This was the first sketch. It
was dropped before it was written, for two reasons found on paper:

- A commit on the event loop stalls the node for an fsync, and a slow disk then stops heartbeats too.
- Moving only the WAL checkpoint to a thread does not work. SQLite resets the WAL only when a writer begins a
  transaction after a complete checkpoint, and a writer that always has a transaction open never does, so
  the WAL grows without bound.

**B. All state in memory.** 8 million retained uploads at ten times Fenlow are several GB of Python objects
on each node, before any history.

**C. Decisions read only per-client state in memory; history is write-behind.** Chosen. The log is already a
write-ahead log, so a checkpoint once a second, in a thread, loses nothing. Three things made the state
machine independent of history:

| Decision | Would need | Uses instead |
|---|---|---|
| Is this sequence a retry? | every receipt | the client's used sequences as ranges, usually one pair of integers |
| Is this input still retained? | every retained upload | one horizon id and the set of older ids that are pinned |
| Who holds a fragment now? | a placement row for each upload, and repair records | nothing: fragment i belongs to node i, and every node repairs itself |

The ranges are capped at 64 for a client that uses timestamps as sequences. Past the cap the lowest gap counts
as used, so the error is always "too old", never a second application.

Reference counts for "input of a current model" would cost 66 updates for each sync on each node. The pinned
set is instead computed at expiry, by a scan of all current lineages.

## An expiry in steps

A scan in one record paused every node at once ([scale.md](scale.md)).

| Option | Why not |
|---|---|
| Reference counts | The cost for each sync, above |
| Scan in a thread and apply the result later | The scan holds the GIL, and replicas would disagree on the position at which an input expired |
| One node scans and commits the pinned ids | Up to megabytes in the log, and the state machine would trust one node with a deletion |
| **Each progress record scans 2,048 clients** | Chosen. The scan's cursor and ids are replicated state, so a restart continues it |

The horizon moves only when the scan ends. Meanwhile a client that was scanned can blend an old upload whose owner
displaces it before being scanned, so each new model adds its old inputs to the scan. A change of the settings cancels
the scan, or a longer retention would not apply to it. The pinned ids are a sorted array and not a set, because
building, encoding and freeing a set are pauses too. While a scan runs, each checkpoint writes its ids, 8 bytes each.

`python -m experiments.ledger_state.measure_expiry`: 120,000 clients, 480,000 uploads that are all older than the horizon,
checkpoints included. One run each, on two cores of a busy AMD EPYC machine.

| | One record | In steps |
|---|---|---|
| Longest delay of the event loop | 568 ms | 21 ms |
| Progress records, of which a cluster commits two a second | 1 | 59 |
| Applying a sync with recent inputs | 21.3 µs | 21.1 µs |
| Applying a sync with two pinned inputs | 30.4 µs | 25.9 µs |

## One record for a sync

The upload and its model are one record, so a sync is one commit. If an input expired between the blend and
the commit, the upload is applied and only the model is dropped; the reply then takes the read path, which
builds one. A plain upload has no model until the first read. Blending at once would have been one code path
fewer, but the first client of a batch of uploads would get a model of itself alone.

Inputs are named by the dense upload id that the state machine assigns, so a lineage costs 16 bytes for each
input instead of about 56. The price is that a receipt must outlive every lineage that lists it. Deleting
receipts by their own age is wrong: an offline client's upload from 100 days ago is an input of a model from
yesterday. A receipt is therefore deleted by the position at which its *bytes* expired, after which no model
can list it.

## Snapshots

The first snapshot was the whole state plus the history after the receiver's position, because serving earlier needs a
state "history has a gap" in the lookups. A wiped node then answered nothing until it had everything.

The snapshot is now the state and the retained uploads, which is all that syncs, model reads, repair and collection need.
The rest is a *gap*: one range of upload ids and one of positions, stored in the same transaction as each page that
shrinks it. A restart continues the copy, and a second snapshot widens the gap.

| Question | Decision |
|---|---|
| Is a missing row expired or not copied yet? | With any gap, a miss is `unavailable`. Forwarding the lookup to a peer would add a peer call to do what the client's failover does |
| Can a stored lineage lack its inputs? | No: receipts are copied before lineages, so only two lookups check the gap |
| Can the log be trimmed while only f nodes have some history? | No: a node reports the start of its gap as its synced position. It also counts as repairing |
| Rows in peer messages, or files? | Each page of 65,536 rows is a small SQLite file, so the snapshot's transfer and checksums are reused, and SQLite does the work without the GIL |

`python -m experiments.ledger_state.measure_rejoin 4000000`: three nodes, 12,000 clients, 3.7 GB of history and no retained
upload. One run each on four cores of an AMD EPYC machine. Tests ran on the same cores during parts of both.

| A wiped node | History first | History afterwards |
|---|---|---|
| Serves after | 132 s | 2.4 s |
| Is repaired after | 133 s | 387 s |

The copy is slower because it pauses half of the time for live syncs, and because each page is its own transaction. At
90 days of Fenlow that extrapolates to 3 hours, less than the repair of the fragments. Sync latency during the copy was
not measured.

## Retention without wall clocks

The first design stamped each upload with ledger time, the (f + 1)-th largest wall clock. Writing down the
failure cases showed two ways to delete early. After the whole cluster has been down for a day, uploads
committed before the first clock reports carry yesterday's time. And per-node timelines with a vote fail when
three different nodes each have a wrong clock at different times.

Ledger time is now built from monotonic clocks only. Each node adds its elapsed monotonic time to the ledger
time that it last saw, and the (f + 1)-th largest wins. Downtime does not count, which errs toward keeping
data. Uploads carry no time that matters: a report pairs a clock with the last upload id *sampled at the same
instant*, so a delayed report is still true. Those marks are thinned in proportion to their age; the test
holds fewer than 400 marks for 100,000 s with expiry at most 7% late.

## Deleting a federation

| Question | Decision | Rejected |
|---|---|---|
| Can the name be used again? | Never: the state keeps the deleted names | A generation in each record. URLs and clients' state directories name only the federation, so a client would see its versions start again |
| How are 100 million rows deleted? | 8,192 in each checkpoint, retained uploads first, so that the ordinary collection frees their fragments early | One transaction, which would block checkpoints and need a write-ahead log as large as the rows |
| What about blends, loads and repairs in progress? | The runtime stays for 120 s for them, and requests no longer find it | A check after every wait in the data path, where one missed check would stop all nodes at once |
