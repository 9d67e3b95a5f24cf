# Fault testing: the method, and what it found

The question was whether the promises in [docs/promises.md](../docs/promises.md) hold while nodes fail under
load. The checker and the faults were written from the promises and the HTTP API, before the server could run.
Current figures are in that page; the ones here are those that led to a decision.

No run has shown a lost upload, a second round id, a version going back or a wrong blend. The worst bugs were
stalls, and they appeared only between machines with full-size models.

## Method

**Record below the client.** The client library checks digests and version floors and retries on a mismatch, so
it would hide the server faults that matter most. Three quarters of the clients therefore speak raw HTTP. The
others use the library through a recording proxy, and give the latency that an application sees. aiohttp resends
a PUT after a disconnect, which would merge "maybe applied" and "refused" into one record; a middleware stops it.

**One invariant for each promise, and no search.** Versions and round ids already order the operations, so a
linearizability checker such as Porcupine is unnecessary. Running maxima and dictionaries check 98,000 syncs in
22 s, and a violation names the promise and the request.

**Checking a blend without the models.** Keeping 800 KB for each request is impossible, and sampling a few
elements misses a wrong slice. Each payload is reduced to its dot product with one fixed random vector. That is
linear, so the lineage's weighted sum of the uploads' projections must equal the model's, within 2^-20 of its
norm. A history is about 3 KB for each sync and can be checked on another machine.

**Clients that never retry.** "A refused attempt is never applied" is unobservable if the client then retries the
same bytes. One client in eight sends each upload once.

**Does the checker see anything?** 40 small histories each break exactly one promise, and 13 legal but unusual
ones break none. Five servers with one defect each are caught: acknowledging before the write, acknowledging
before the sync, no deduplication, a refusal after the commit, and blending with other weights than listed.

| Fault | Chosen | Rejected |
|---|---|---|
| Power loss | ext4 on a loop device, shut down with `EXT4_IOC_SHUTDOWN` and no journal flush | SIGKILL keeps the page cache. An `LD_PRELOAD` shim cannot see etcd, whose Go runtime makes system calls directly |
| Partition | One private network namespace. Each node has its own group id, nftables marks each connection with both ends, and drops by mark and direction | TCP proxies need other advertised addresses and cannot drop packets in one direction |
| Slow disk | `fsfreeze` in cycles | Throttling needs a cgroup outside the test's namespaces |
| Clock skew | The launcher offsets `time.time`, and a time namespace moves the monotonic origin at each start. Between machines, `date -s` | libfaketime 0.9.10 makes Python's `time.sleep` fail with EINVAL when it leaves the monotonic clock alone |
| Client crash | A trace function sends SIGKILL at the n-th executed line of the library | Random timing almost never lands between a rename and its fsync |

## Bugs in the system

"Machines" means separate virtual machines with 3 or 4 cores, TLS and 200,000 parameters, one run each.

### 1. A node that answers but cannot reach anyone kept its slice

Five nodes; node 1 was down and node 0 could accept connections but not open any. Syncs took 9.6 s and about 170
models lacked more than 10% of their weight. The slowdown began 3 s after the fault, which is the cache's
lifetime for slices that are not yet known to be a client's latest. Node 0 no longer followed the ledger, so it
evicted every new slice, while its heartbeats still called it warm. Heartbeats now carry readiness, and the next
ready node takes over. The same seed (15) then gave a longest sync of 2.6 s and no incomplete model.

### 2. The time to a refusal grew with the queue

With a majority's disks frozen, the heartbeats are fine and each upload held one of 24 slots for the whole 2 s
timeout. The quorum was checked only before that queue. Refusals took 4.8 s at 100 syncs/s. An upload is now
refused at once if one ahead of it timed out while it waited: 2.7 s on five nodes at 70 syncs/s. At 200 syncs/s
on a busy machine the figure went only from 6.7 to 5.7 s, but there the generator's own 30 ms timeouts fired
more than a second late, so that run does not measure the node.

### 3. A replacement machine crashed at start

The local `wipe` empties the data directory. A new machine has none, and SQLite failed to open its file. It took
real machines to notice. The node now creates the directory.

### 4. A rejoining node repaired one fragment a second

Machines, 12,000 stores, 67 syncs/s, one node wiped. Its counters showed 76 repairs, 4,906 slices fetched from
peers and 6,076 *decoded*, although every slice was cached somewhere. Blends that were a little late were hedged
to the cold node, and each started 32 loads. Thousands of reads queued on one link and hit their 0.5 s timeout.
Each then fell back to decoding the whole upload, five times the bytes, and repair waited behind them in one FIFO.

Three changes, measured together only: no hedging to a cold node while a warm one is ready; at most 16 slice
reads on the link, so that their timeout measures the peer; and repair bypasses the queue.

| | Repair | Longest sync | Incomplete models |
|---|---|---|---|
| Before | 1 fragment/s | 48 s | 44 of 16,000 |
| After | 57 fragments/s, done in 240 s | 1.6 s | 0 |

### 5. Losing adjacent nodes caused a collapse that outlasted the fault

Machines, 480 clients, 50 syncs/s and some reads; an adjacent minority lost power for 8 s, and other faults
followed every 25 to 40 s. When a slice's owner and standby are both gone, the next node decodes whole uploads.
I expected only the cost of that warm-up, a few seconds. Instead syncs took minutes, and with 7 of 15 nodes
destroyed only 33 model reads finished in 4 minutes.

My first explanation was the reads. A model is recomputed from its lineage, whose inputs have mostly been
displaced since, and displaced slices exist only on their owner's disk. So one read queued up to 33 decodes, and
on 15 nodes again for each of 6 lost slices. That was real, but fixing it did not end the collapse. The throughput
then sat at 20 syncs/s, which is 3 nodes x 12 slots / 1.8 s: a sync that waited for a decode held its slot. Clients
that hedge after a second then multiplied the load, and the queues never drained.

| Five nodes | Longest sync | p99 | Median |
|---|---|---|---|
| At first | 134 s | 35 s | 2.4 s |
| One decode for all slices of an upload; displaced uploads get 10% of the time, and other reads build a new version; also the changes of bug 4 | 37 s | 17 s | 0.26 s |
| The wait for slices is outside the slots; a queued duplicate is detected again; reads add no loads to a congested node | 3.8 s | 1.7 s | 0.12 s |

The last row had the same load and the same first two faults, which gave 29 and 37 s in the second row, but
lighter later ones. In it, one lost node cost 1.2 s and two that were not adjacent 1.3 s.

At the second row's commit, two adjacent nodes killed under 67 syncs/s with 12,000 stores gave a median of 19 s
and 29% incomplete models. Decoding 12,000 uploads takes minutes whatever the queueing, so five nodes now cache
each slice three times, and no two failures need a decode. Seven and more nodes still have two copies. On 15 nodes
with 7 adjacent ones down, the second row's commit had syncs of 93 s, which the checker reports as 39 violations
of availability.

### 6. `fedkin audit uploads` never ended under load

There was always one more page. It now stops at the round in which it began.

### 7. Uploads went into the disk reserve

The first complete long suite reported 8 uploads that were sent and committed while all five disks were below their
reserve, all within 0.25 s of the fault. That is how long a newly added cache kept the result of `statvfs`. The uploads
were durable, so it was tempting to give the checker some slack. But the cache's gain in the writer was within the noise
([segments.md](segments.md)), so the writer measures again before each group. Only the event loop keeps the cache.

## The soak

Node memory was the one figure in doubt. A first run of 31 minutes went from 304 to 320 MiB in its first five sixths, by
less in most later steps, which could have been a small leak. A second one of 37 minutes stopped growing after
about 20. Neither rules out a leak of a few bytes for each sync.

## Mistakes in the tests

- The refusal time counted only uploads that were answered before the fault was healed, so it left out exactly
  the slowest ones. They now count until the healing.
- The refusal time was only reported, so no run could fail on it. Over 5 s is now a violation, also for an upload that was
  already waiting when the quorum was lost, and on a node whose etcd alone is paused. Nodes that a fault stops are exempt.
- The read-back took the attempt that ended last as the result. With hedging that is a cancelled one, which gave
  1,397 false violations when nodes were destroyed. Any successful attempt counts now, and a test has that history.
- A five-node test expected a neighbor's upload, acknowledged by another node a moment before, in the next
  blend. Nothing promises that. The test now does a linearizable read on the node first and still asserts the
  exact set of inputs.
- The same tests assumed that the default rule gives weight to each of five alike neighbors. A later rule is
  sparse, so they now select `fedamp` and keep their assertions.
- The server that skips its sync went undetected once on a busy machine. Probably the kernel wrote its pages back and
  SQLite's sync committed the shared ext4 journal. The segments now have their own file system in that test.
- Flipping bits read a whole segment for each bit and stalled the generator for 3 s, which looked like a slow sync.

## Results of release 0.1.0

`python -m faults suite DIRECTORY` at commit `111db36`: 2,048 parameters, TLS, two workers on each node,
disks in memory, 18 minutes. All 17 nodes and the generators shared 14 overloaded cores of an AMD EPYC machine, so the
latencies are upper bounds.

| Nodes | Faults | Syncs | Violations | Longest refusal | Longest sync with a quorum | Longest recovery |
|---|---|---|---|---|---|---|
| 3 | 94 | 95,121 | 0 | 2.7 s | 5.0 s | 23 s |
| 5 | 110 | 65,604 | 0 | 2.8 s | 5.0 s | 25 s |
| 9 | 104 | 40,954 | 0 | 2.6 s | 2.7 s | 38 s |

The syncs of 5.0 s were during combined faults. With a single kind of fault the longest took 3.2 s.

The soak: 37 minutes and 99,504 syncs on 3 nodes with two workers each, at commit `e253e08`, with no violation. Each figure is the
largest on any node, in MiB, in one sixth of the run. Node memory is the proportional set size of its processes.

```sh
python -m faults run DIRECTORY --nodes 3 --faults 0 --duration-s 2220 --no-isolate --syncs-per-s 50 \
  --parameter-count 20000 --neighbor-count 32 --upload-retention-s 20 --history-retention-s 120
```

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Node memory | 310 | 321 | 336 | 342 | 327 | 325 |
| etcd memory | 94 | 96 | 98 | 100 | 99 | 101 |
| Fragments (over 7,000 were written) | 181 | 219 | 218 | 236 | 218 | 226 |
| `ledger.sqlite` | 11.2 | 11.3 | 11.3 | 11.3 | 11.4 | 11.4 |
| etcd's database | 2.2 | 2.2 | 2.2 | 2.2 | 2.2 | 2.2 |
| etcd's directory, with its preallocated log | 185 | 246 | 246 | 246 | 246 | 246 |

## The rebuilt system (0.2.0)

Each cluster had a virtual machine with 8 cores to itself. *Late* counts the client library's syncs that took over 3 s outside outages.

| Commit | Nodes | Encoding | Faults | Syncs | Violations | Late |
|---|---|---|---|---|---|---|
| `633c09d` | 3 | float32 | 74 | 95,135 | 0 | 51 |
| `633c09d` | 5 | int8 | 79 | 65,323 | 0 | 110 |
| `633c09d` | 9 | float32 | 100 | 42,073 | 0 | 73 |
| `7570093` | 3 | int8 | 75 | 95,500 | 0 | 54 |
| `7570093` | 5 | float32 | 90 | 65,056 | 0 | 42 |
| `7570093` | 7 | float32 | 15 | 20,049 | **1** | 466 |
| `7570093` | 9 | int8 | 18 | 28,364 | **1** | 414 |
| `af578aa` | 3 | float32 | 94 | 96,854 | 0 | 2 |
| `af578aa` | 5 | int8 | 107 | 66,353 | 0 | 78 |
| `af578aa` | 7 | float32 | 70 | 38,166 | 0 | 58 |
| `af578aa` | 9 | int8 | 98 | 40,944 | 0 | 49 |
| `4b87df2`, shortened | 3 | int8 | 35 | 28,630 | 0 | 3 |
| `4b87df2`, shortened | 5 | int8 | 50 | 33,976 | 0 | 51 |
| `4b87df2`, shortened | 5 | float32 | 38 | 30,382 | 0 | 1 |
| `4b87df2`, shortened | 9 | float32 | 35 | 18,258 | 0 | 41 |

1. **The audit never ended** (both violations). On a busy machine a page of 100 uploads took longer than the client's stall timeout
   of 10 s. The client asked the next node, the first one went on, and the abandoned pages piled up until syncs took 18 s. Large models would have
   done the same on any machine. The client now starts with one upload and sizes pages to take 1 s (`af578aa`). Ending a page early
   on the node would be simpler, but the audit of 0.1.0 takes a short page for the last one.
2. **A client slept after an outage.** It took its wait on a paused node for a queue, and slept up to twice as long: 42 s in one run. Now only time in
   which probes showed the node ready counts. Syncs of 13 to 18 s that had been put down to one full disk had begun while all disks were full, and then slept up
   to 4 s at a time. The backoff is now at most 2 s in the first 30 s (`7570093`). After a pause of a majority for 7 s, the longest sync fell from 23 and 28 s to 11 s.
3. **A false `upload_lost`.** No checker reads the logs, and at least four of the first seven runs had it. A node that resumed after 75 s repaired uploads that the
   others had already expired and collected. It now passes a read barrier first (`dc84a7f`), and the runs at `4b87df2` logged none.

Most late syncs that remain waited on a paused majority, and end 3 to 5 s after it resumes. The next fault begins a second after the recovery, and one
process proxies and records the whole backlog. The shares of those and of the nodes were not measured.

One earlier run left an upload unanswered for 5.2 s on a machine with several times more runnable processes than cores. The node's own message
showed that it had waited 2.0 s, and reads with the same 2 s timeout took up to 4 s, so the rest was scheduling. On quiet machines the longest was 4.3 s.
With models of 32 MB and the disks of a majority frozen it was 4.1 s.

## What I would test next

A deterministic simulation of the membership protocol, since a seed here does not fix the timing; and rolling a
disk back by less than a second while the majority restarts, which is a documented limit that random timing is
unlikely to reach.

## The grid's first fault runs

The grid had only run under load. Scripted holders and one `suite` run found four faults. In three, a node whose
heartbeats arrive was taken for a node that stores.

| Fault | Symptom | Change |
|---|---|---|
| All holders of a slice have full disks | A model was still pending after 156 s | A blend asks the stand-in after the holders |
| Their disks hang | 14 late syncs on 9 nodes, until the disks returned | The same, for a store that is unanswered for 0.5 s |
| A node hangs between two trips | A refusal after 2 s, with a healthy quorum | The last trip decides who is late, not the first |
| A late node answers, and a node of the second trip fails | The same | The late node gets the second trip too |

The stand-in comes last, and only if a quorum is timely, because it starts to copy every latest upload. Asking it first
would add that work to an overloaded cluster.

`suite` before the second and third change, with all 17 nodes on a shared machine at a load of 40 to 80 on 32 cores:

| Nodes | Faults | Syncs | Violations | Late syncs | Of those, with a quorum |
|---|---|---|---|---|---|
| 3 | 78 | 97,260 | 0 | 6 | 1 |
| 5 | 109 | 66,348 | 0 | 48 | 3 |
| 9 | 100 | 41,458 | 0 | 67 | 16 |

Afterwards, 34 faults around frozen disks on 9 nodes had no late sync with a quorum. None of those froze all holders of
one slice with a quorum left, which `tests/server/test_grid.py` covers. 73 faults on 7 nodes had no violation and 18 late syncs with a
quorum. 14 of those spanned an isolation of three nodes and a kill of three, 2 s apart.

## Late syncs on the grid

The goal was no late sync at all, with the limits, seeds and loads unchanged. The machine was shared, at a load of 45 to 70 on 32 cores. The first run,
on five nodes in `int8`, had 84 late syncs and no violation. I listed each with its attempts, and compared the time at which a node logged its answer
with the time at which the recorder saw it.

**The generator measured itself** (77 of the 84). After a pause of 5 of 9 nodes, one logged a refusal 0.6 s after it resumed, and the recorder
saw the first of its kind 2.2 s later. 150 raw clients had opened a connection every second of the pause, and the one event loop of the generator spent 4 s on
their backlog, two thirds of it in 700 TLS handshakes. This machine's OpenSSL prefers P-384, at 2.3 ms for the client's second step against 0.9 ms for P-256.
In a chain no store waits for another store's CPU.

| Two pauses of 5 of 9 nodes, one run each | Late syncs | Syncs over 2 s | Longest stall of the library's loop |
|---|---|---|---|
| As it was | 83 | | 1.7 s |
| With the client's fixes below | 78 | 93 | 3.1 s |
| And P-256 for all clients, not kept | 0 | 48 | 1.0 s |
| **Instead, the library's clients and their proxy on a thread of their own** | 0 | 0 | 0.5 s |

P-256 for all would have lightened the nodes' work too. The raw clients send what they sent before, with the same seeds, and only the proxy now uses the
TLS settings of the library for which it connects. A second process would have split the payloads from which the recorder recomputes `int8` models.

**One pause of a client's process delayed its hedge by seconds** (6). Four times a timer's lateness counted as the node's response time, the largest
value stayed for the whole call, and three waits in a row each added it twice. A stall of 0.35 s thus kept clients on an isolated node for 5 s. Only
the last timer counts now, and a node's prompt acceptance replaces the response time of the node before it. A stall before the acceptance still looks like a
slow node, and gave syncs of 2.2 to 2.4 s. So the two waits of the search now add the response time once, which is already the longest seen.

**A backoff, a lost response and a paused node added up** (1). The backoff of 2 s left 1 s for anything else. It is 1 s now, and grows only from 15 s on, so
it is as before at 30 s. Probes went to 1, 1 and 3 nodes, half a second apart. With 1 and 3 the second batch passes any minority of nine, and nodes that
stayed silent are avoided by the next attempt.

**A node that could not open connections led etcd.** On seven nodes, commits stalled for 3 s. Such a node answers `Status`, so nobody asked for an election.
Raft made it step down after 1 s, and then elected another of its kind: the votes still arrive on its old connections, until the senders miss their
acknowledgements. Heartbeats now say whether a node reaches a quorum, the election on request leaves out those that do not, and it is tried again until
something commits. With the leader among three blocked nodes of seven, 8 faults had given 9 late syncs and a longest of 4.0 s. Then 10 gave none, and 2.5 s.
In that one the successor was itself blocked, and had not noticed yet. I let that pass, and a run with a new seed showed it again, with two late syncs.
Two nodes had asked a blocked one to stand, and nobody replaced it afterwards. Probably the followers' `raft_term` differed, which etcd takes from the last applied entry,
so they did not count as following one leader. Terms are no longer compared, and while any node is partitioned a node proposes only itself. With both changes, 14 faults on nine nodes had
a longest sync of 1.6 s.

**A round waited for its timeout although it could not succeed.** A node counted the holders of the first trip towards the quorum, though one of them, its
own full disk, had failed the second. It answered `overloaded` after 2 s, and the client waited another second. It now refuses as soon as no trip can
become durable.

### Every run

| Source | Nodes | Encoding | Faults | Syncs | Violations | Late | Longest sync that overlaps no outage |
|---|---|---|---|---|---|---|---|
| Before these changes | 5 | int8 | 110 | 65,625 | 0 | 84 | 5.2 s |
| The generator's thread and the first client fixes | 7 | int8 | 70 | 27,354 | 0 | 4 | 3.7 s |
|  | 9 | float32 | 103 | 41,365 | 0 | 0 | 2.0 s |
| And the election and the round's refusal | 3 | int8 | 102 | 96,372 | 0 | 0 | 2.2 s |
|  | 5 | float32 | 111 | 65,248 | 0 | 0 | 2.4 s |
|  | 7 | float32 | 70 | 28,681 | 0 | 0 | 2.1 s |
| `af8fff0` | 5 | int8 | 111 | 65,034 | 0 | 0 | 2.2 s |
|  | 9 | int8 | 103 | 41,117 | 0 | 0 | 2.0 s |
| `1355f7f` | 3 | float32 | 94 | 95,921 | 0 | 0 | 1.9 s |
|  | 7 | int8 | 70 | 25,940 | 0 | 0 | 1.7 s |
|  | 9, seed 309 | int8 | 116 | 40,806 | 0 | 2 | 3.4 s |
| `23ba2b7` | 3 | float32 | 139 | 95,881 | 0 | 0 | 2.3 s |
|  | 5 | int8 | 138 | 65,496 | 0 | 1 | 2.3 s |
|  | 7 | float32 | 70 | 23,729 | 0 | 0 | 2.6 s |
|  | 9 | int8 | 115 | 40,530 | 0 | 0 | 2.5 s |
| `59e7eb8`, the release | 3 | int8 | 154 | 95,143 | 0 | 3 | 3.1 s |
|  | 5 | float32 | 138 | 68,168 | 0 | 0 | 2.5 s |
|  | 7 | int8 | 70 | 23,059 | 0 | 0 | 1.8 s |
|  | 9 | float32 | 115 | 42,583 | 0 | 1 | 4.8 s |

For `59e7eb8` the last column is the report's longest library sync. Its four clusters ran at once, beside other tests. The four late syncs fell in combined faults, and I have not traced them.

Two runs on nine nodes before these changes are incomplete. One ended when the machine ran out of process ids, and I stopped the other. Each had over 40 syncs of 2.5 s or more
after its first pause of a majority. The load of the machine was 8 to 30 for the runs of `23ba2b7`.

**Not fixed: the late sync of `23ba2b7`.** It began during a power loss of a majority, and ended 3.3 s after the recovery. It had two backoffs, since the proxy seems to have dropped its
first response, and the suite's audit of all uploads had raised the median sync to between 0.5 and 1.4 s. Since the audit verifies in batches it takes 3 s instead of 11, and the p99 of syncs
beside it is 1.0 s instead of 0.6. I would try one batch at a time on each node, with a pause of the same length, as the copy of the history has.

## The stricter suite

Each run had at most eight cores, beside other tests on the same disk. The source is `f70414e` unless stated.

| Run | Faults | Syncs | Late | Result |
|---|---|---|---|---|
| 9 nodes, int8, `defe887`, at a load of 100 | 93 | 43,628 | 44 | One call timed out after 15.25 s, while a refused loopback connection took 0.9 s |
| 3 nodes, int8 | 52 | 36,396 | 46 | [The cluster stopped](bugs/power-cut-after-start-from-copies.md) |
| 5 nodes, int8 | 136 | 65,147 | 8 | No violation |
| 9 nodes, int8 | 113 | 41,586 | 11 | [13 refusals](bugs/models-refused-beside-read-errors.md) |
| 9 nodes, int8, `2b5d53a`, 12 cores | 113 | 40,165 | 43 | [35 uploads without one holder](bugs/audit-misses-a-holder-after-combined-faults.md), and [two refusals after 2 s](bugs/working-leader-is-deposed.md) as four nodes failed, including the leader |
| The same, `1bf1886`, 7 cores | 99 | 40,015 | 24 | No violation. It had its syncs before the episode of that audit |
| `fedamp`, 7 nodes | 84 | 25,802 | 5 | No violation |
| `large`, 3 nodes | 71 | 653 | 5 | 7 commits while all disks were filled, see below |
| `large`, only episodes with `fill_disk_reserve`, corrected check | 24 | 111 | 0 | No violation |
| `move` | | | | None of 668,711 cases failed |
| `restore` | | | | `resume` refused, see below |
| `restore`, corrected | | | | None of 666,421 cases failed |

**Filled disks do not stay full.** The injector leaves half of the 256 MiB reserve, and with large models a node can delete more than the other half. The runner now polls the free space, and the
checker permits a commit if a majority had more than the reserve during it. That happened in one of the four outages of the second run. The first run has no such measurement.

**The restore scenario omitted an upgrade step.** It changes credentials by plain HTTP before any log exists, so `resume` refuses, as the manual says. It already ran `cluster status`
after its changes, and now passes `is_logged=1` too. `--trust-credentials` would have hidden a wrong refusal.

## Are the changed tests as strict?

A model that wrote none of these changes planted a fault for each, and ran the test as changed and as tightened.

| Change | Planted fault | As changed | Now | Verdict |
|---|---|---|---|---|
| `f18d675`, conflicts in closed gaps | A conflict below too few gaps, or before them | Caught | Caught | Stricter |
| | A conflict below 70 gaps, each filled before the next | Missed | Caught | **Looser.** The 64 ranges must now be able to exist together |
| | A conflict below refused uploads | Missed | Caught | Its predecessor missed it too. A refused upload now starts no range |
| `2bfd38f`, filled disks | Nodes ignore the reserve | Caught | Caught | As strict |
| | They ignore it once they have seen free space, which lasts 2 s of the outage's 7 | Missed | Caught | **Looser.** The runner now records each node's intervals of free space. Correct nodes pass that run |
| `2bfd38f`, `is_logged=1` in the restore scenario | `resume` repeats no change | Caught, in 245 cases | Unchanged | As strict for `resume`. Only `tests/transfer` still covers a node's own appends to a log |
| `a79145a`, an expired receipt | A node answers `expired` once, and then "never applied" | Missed | Caught | **Looser.** The test now checks two refusals from each node |
| `a79145a`, the lock of fixed ports | None. The ports were read from the archives | | Unchanged | Right: archives with the same ports now have the same lock, and no assertion changed |
| The seeded operator test | Every `resume` asks for `--undelete`; or one asks for a copy's deletion that precedes the backup | Both missed | Both caught | It now passes `undelete` only after a refusal, which a deletion since the backup must explain |
| | A log's first change in a restored or moved federation is not logged | Missed | Caught | **Looser.** Each seed now also runs without registered logs. 40 seeds pass in both forms |
| Two tests that gained `--undelete` | `resume` ignores the cluster's list of deletions | Missed | Caught | Both now assert the refusal without that option |
| `d9265d2` dropped an expected failure | None | | | **Looser.** Imported gaps [still get `expired`](bugs/old-gap-expires.md), which is a known issue again |

No tightened test showed a new bug. The restore scenario's run without a planted fault, with three nodes and the recorder on two cores, failed 2 of 112,729 cases, both for one request.
A rotation took 1.2 s beside an enrollment, and got the 503 that [the API](../docs/api.md) documents for a change that has waited. That check accepts no 503 from a healthy node, and is unchanged.

## Release 0.4.0

[A later entry](release-check.md#release-040) has the six runs, of which [four failed](bugs/late-answers-in-the-release-suite.md). Before them, `2b5d53a` had no violation on three nodes in `int8`,
with 181 faults and 95,444 syncs, of which 144 were late. The longest refusals of `59e7eb8` were 3.6 to 4.0 s.

At `91f2205`, `move` and `restore` failed none of 690,292 and 719,931 cases. The stage `models` was not run. Of 14 upgrade scenarios from every release, including damaged clusters, 13 passed.
The other was a rolling upgrade from `1bf1886`, which peer protocol 7 refuses with `upgrade_blocked`.
