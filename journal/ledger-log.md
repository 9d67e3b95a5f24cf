# The log below the ledger

## Problem

Every sync commits one ledger record, so the log is on the critical path twice. Its CPU, summed over all members,
is part of the cost of a sync. And when its leader fails, every sync in the cluster waits.

All figures are from `experiments/ledger_log/measure_log.py`: five members of etcd 3.4.23 on one 32-core virtual
machine that was shared and often overloaded. Absolute times vary by a third between runs; variants ran side by
side. Waking an idle core is expensive there: pinned to two busy cores, the same appends cost less than half.

## The log is one key

| Option | Verdict |
|---|---|
| A Raft implementation of our own | The part most likely to be wrong, and not the project's subject |
| A key per entry, numbered by a transaction | Writers conflict and retry. Trimming needs deletes as well as compaction |
| **Every append is a Put on one key** | Chosen. The position is the revision, a subscription is a watch, and trimming is compaction |

Nothing else is written, so positions have no gaps and a reader can verify that it missed nothing. Each value has
a CRC-32, because etcd's database has none: a member serves bytes that a test has changed in its file.

One node needs no consensus. It uses a SQLite table behind the same interface, at 1.9 ms of CPU per append.

## CPU per append

The estimate was 7 ms for an append with a single record. The first measurement was 12 ms in etcd and 4.7 ms in
the clients. `perf` showed more kernel than Go, mostly context switches, and under `strace` the most frequent call
was `nanosleep`. The cost is wake-ups, not bytes: an entry of 100 KB costs only 1.55 times one of 3.5 KB.

Each row undoes one change, at 67 appends of 3.5 KB per second. Median of three runs, CPU ms, all nodes summed.

| Variant | etcd per append | Clients per append | Idle, per second |
|---|---|---|---|
| **As shipped** | **8.5** | **3.9** | **127** |
| `GOMAXPROCS` 32 instead of 1 | 11.9 | 3.8 | 185 |
| Timer slack 0.05 ms instead of 4 ms | 11.5 | 3.8 | 164 |
| grpcio instead of grpclib | 8.2 | 4.5 | 148 |
| Heartbeat 50 ms instead of 100 ms | 8.5 | 3.7 | 149 |
| Database commit every 100 ms instead of 1 s | 8.4 | 3.7 | 120 |
| All five undone | 17.6 | 4.6 | 321 |
| As shipped, with TLS | 9.5 | 4.1 | 156 |

- Go's monitor thread polls every 20 µs after each wake-up. Timer slack merges those polls, and adds 0.7 ms to
  the median latency of 6.1 ms. One scheduler thread adds about as much.
- grpclib is pure Python and was expected to lose. It wins because grpcio passes each message through several
  threads. It also reveals whether a request was sent, which grpcio only lets one infer. The grpcio client is
  kept under `experiments/ledger_log/`.
- The longer database commit interval saves no CPU. It stays because a commit blocks the apply loop for two
  syncs: with 20 ms added to each sync, the median append took 38 ms instead of 43, and p99 115 instead of
  142 (one run each).
- `GOGC` 400 or 800 and `SCHED_BATCH` changed nothing measurable. etcd 3.5.16 cost a tenth more than 3.4.23.
- A second scheduler thread did not help 15 members either: 12.9 against 13.7 ms at 250 appends per second.

An append cannot cost less than five syncs, five watch events and the Raft messages between them. The remaining
lever is the number of appends. At 500 per second etcd merges them and one costs 2.8 + 1.5 ms, and the ledger batches
records on top of that.

## A read barrier goes through the log

etcd's linearizable read can return stale data after a process pause
([etcd-io/etcd#20418](https://github.com/etcd-io/etcd/issues/20418)). It was traced to a retry that reuses its
request ID, and Debian's 3.4.23 has that retry. A stale barrier would let a version go backward. So the barrier
deletes a key that does not exist, which Raft orders like a write but which creates no revision. It costs etcd
6.4 ms instead of 4.3, and its median latency is 9.8 ms instead of 5.3. Syncs need no barrier.

## Refused or unknown

A refused upload must never be applied, so an append is refused only if it was not sent, or if etcd answered with
one of five errors that precede the proposal. "Database space exceeded" looks like one of them and is not: etcd's
source stores the value first and then returns the error.

Rotating through the members on a timeout, the usual advice, makes every attempt unknown when two of three are
frozen. Instead a failure deselects the member, and nothing is sent until some member completes a quorum read. Only
the first attempt after a failure is unknown. A frozen member also leaves its watch open and silent, so an idle
node probes it every 0.2 s. The probes are most of the clients' idle cost.

## Election timeout

The longest append of the four survivors when the leader is frozen, as median (maximum) seconds of 15 trials. The
other columns delay every `fdatasync` of every member (`--sync-delay-ms`; 8, 8 and 4 trials).

| Timeout | Fast disk | 100 ms | 200 ms | 400 ms |
|---|---|---|---|---|
| 200 ms | 0.35 (0.69) | | | |
| 300 ms | 0.39 (0.50) | 0.83 (1.24) | 3.8 (4.2) | not finished after 120 s |
| **500 ms** | 0.58 (0.83) | 1.15 (1.96) | 3.2 (4.4) | 11 (14) |

300 ms would take 0.2 s off the worst sync. But an election needs two syncs in a row, and a burst is when disks
are slowest, so the default is 500 ms and `election_timeout_ms` can lower it. Pre-vote cost nothing (0.56 s
without it). On SIGTERM a leader hands over first, and etcd is then killed: its own shutdown waits for open watches.

## A slow leader

Raft replaces a leader that is silent, not one that is slow. With 200 ms added to each disk sync of the leader's
node, every append at every node took 212 ms, although a quorum of fast disks existed. Each node already syncs a
small file and calls its peers once a second, which is an estimate of the commits that it would lead. A leader now
hands over when its best of three estimates is above 50 ms and four times a peer's worst. Appends were back at 9 ms
after 4 s (`experiments/ledger_log/measure_slow_leader.py`, three nodes). If all disks are slow, nothing moves.
