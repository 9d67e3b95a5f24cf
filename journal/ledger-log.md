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
  threads. It also reveals whether a request was sent, which grpcio only lets one infer. Both later lost to
  [a client of our own](#a-grpc-client-of-our-own), and are kept under `experiments/ledger_log/`.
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

## Timeouts of attempts failed on slow disks

Release 0.2.0 gave an append 0.3 s and a barrier 0.4 s, because a proposal to a failed leader disappears without an error. With 200 ms added to
each sync, a commit takes 0.6 s or more. Appends survived, since the watch confirms them. No barrier ever finished: 0 of 25 reads and 0 of 25
retries succeeded, and five nodes changed their member 66 times in 12 s.

A growing timeout would fix that case, and would then be slow to notice a lost request. Slow and lost differ in order, not in time: Raft commits
in order, so a request is lost if a later one overtakes it. A request now has its caller's whole deadline. Once it is late (a tenth of the election timeout,
or twice the usual latency), the node sends probes through the log, and fails the request when one returns first.

| Version, with 200 ms | Reads | Retries | New uploads |
|---|---|---|---|
| 0.2.0 | 0 of 25 | 0 of 25 | 28 of 28 |
| Probes; no member is selected after one election timeout without a commit | 73 of 79 | 72 of 78 | 63 of 78 |
| After four instead, and the current member keeps its earlier probes in the race | 79 of 82 | 81 of 83 | 63 of 65 |
| **Probes become rarer with the wait** | 79 of 81 | 81 of 82 | 67 of 68 |

The rest exceed the deadlines of 2 and 2.5 s, which follow from the promised refusal. With 300 ms, two thirds of the reads and retries and a third of the
new uploads succeed; 0.2.0 had none and 40%. An upload waits for the entry before its own, and a second entry in flight would help, but would give up the
order of a node's entries ([it was added later](bugs/slow-syncs-fail-uploads.md)). Barriers have no order, so one starts 0.1 s after a slow one. Committing etcd's database every 5 s instead of every second
gave 90 of 90 reads, and no difference beyond the noise on fast disks; a commit five times as large would stall a busy cluster, so it stays.

All other timeouts towards etcd are now multiples of the election timeout, in `ledger/etcd/timeouts.py`. Five replace 20 constants.

## An election on request

The election timeout was nearly all of the stall when the leader's node fails, and it cannot be lowered: a leader sends no heartbeat during a disk sync, and
with 250 ms for each sync there were already elections at 500 ms. But its `Status` call needs no disk. If no probe commits through any member, a majority
answers `Status` and the leader does not, a node sends the most current follower the message with which a leader hands over (`MsgTimeoutNow`). etcd's API
has no call for that without the leader, so it goes to the peer port. Its format must stay the same between releases, since they run in mixed clusters.

Longest append of the survivors with a frozen leader, as median (maximum) of 12 trials (`measure_log.py failover`), with the probes above:

| Variant | Stall, s |
|---|---|
| Raft's election, timeout 500 ms | 0.55 (0.85) |
| Raft's election, timeout 200 ms, which fails on slow disks | 0.26 (0.32) |
| **Election on request, timeout 500 ms** | 0.18 (0.23) |

So the probes alone gain nothing here. With a process for each node (`measure_nodes.py stall`; 9 trials on five nodes, 5 on fifteen), in ms, on a machine with
a load of 30 to 70 on 32 cores:

| Fault | 5 nodes, before | after | 15 nodes, before | after |
|---|---|---|---|---|
| Leader killed | 585 (688) | 223 (229) | 625 (670) | 212 (229) |
| Leader paused | 604 (783) | 173 (241) | 599 (649) | 241 (310) |
| Leader cut off | 553 (666) | 174 (198) | | |
| A follower, any of these; maximum | 44 | 37 | 59 | 112 |

A repeat on five nodes at a load of 80, with 6 trials, gave 194 (226), 190 (290) and 213 (596) ms.
On 15 nodes the first version took 277 (316) and 247 (731) ms, since every node opened TLS connections to all members at the failure. They now stay open.

What can go wrong:

- A node that has lost only its link to the leader must not depose it, or two nodes would do so in turn forever. A probe through any other member cancels the request.
- Several nodes ask at once. They choose the same follower, and the message names the term, so later ones are ignored.
- A follower that lacks the last entry loses, and the vote restarts Raft's timers. That costs about 0.15 s more than before. I expect it of the three trials of 596 ms or more among 89.
- A busy leader could be deposed, at the cost of one election. Five saturated nodes asked for none in 6,000 syncs, at a load of 60.

The long suite on five nodes (47 faults, seed 5, 40 syncs a second) had no violation and no late sync. The tests pass with etcd 3.4.23, 3.5.16 and 3.5.30.
No build of 3.6 was at hand; its Raft library has the same message.

## A gRPC client of our own

Every node reads every entry on its event loop. At 15 nodes and 600 entries a second, grpclib and h2 would take a quarter of that loop. They build events and
validate headers for each frame, and a call needs a task of its own. `ledger/etcd/grpc_protocol.py` is only what etcd's calls need, and is tested against h2 as the server.

| CPU ms, with TLS and entries of 10 KB | grpclib | Own |
|---|---|---|
| One append and five watch events, in one process (`measure_log.py appends --rate 300`; three alternating runs) | 2.31 to 2.38 | 1.14 to 1.26 |
| An append, 5 processes (`measure_nodes.py cost`) | 1.6 to 2.1 | 0.87 |
| A watched entry, 5 processes | 0.45 to 0.59 | 0.27 |
| An append, 15 processes | 1.86 to 1.95 | 1.58 |
| A watched entry, 15 processes | 0.33 to 0.41 | 0.18 to 0.24 |

The figures by process include the appender, the wake-up and TLS, and the append is a difference of two noisy totals. The median commit took 6 to 14 ms on five
nodes and 12 to 24 ms on fifteen, by the machine's load and with either client. etcd itself needs 1 ms on each member for each entry, so fewer entries are the remaining lever.
