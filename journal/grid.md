# A grid of in-sync holders

## Problem

Release 0.2.0 did not scale and stalled. Fifteen nodes served about 610 syncs/s where five served 490, 120,000 clients at 667 syncs/s had a p99
of 47 s, and losing the two raw copies of one slice stopped syncs for 32 s. Five versions of the hedging policy ([hedging.md](hedging.md)) did not
cure that, and paced rounds, longer lifetimes and full copies together reached only 759 syncs/s. Profiles and the stalled runs showed six causes:

1. Every node ran Python for each upload and each input, on about 30 threads that share the GIL.
2. Every round needed every node, twice. Skipping a slow one made its cache cold, which needed a vote, substitutes and standby rules.
3. Blends loaded their inputs from peers. Warmth was guessed from counts and lifetimes were timers, and each of them was a feedback loop.
4. Above five nodes a slice had only two raw copies.
5. Scans of all clients blocked the event loop for longer than peers wait for a heartbeat.
6. Reads recomputed through a queue of two slots.

## Design

Node i holds slice i mod S of every upload, with S = N // 3, so each slice has at least three holders and five nodes have full copies.

| Decision | Reason |
|---|---|
| A blend uses the holder's memory or its own disk, or is declined | A miss then costs one more request to another holder, and starts no work that could cause more misses |
| Inputs are named by attempt id | A holder can blend an upload whose commit it has not applied yet, and needs no ledger lookup |
| Each coordinator picks blenders from its own store latencies | Every round measures every link for free, so no estimate goes stale and there is nothing to agree on |
| Slow nodes still get every frame, from a queue that drops finished rounds after 0.5 s | Being behind has one cure, the catch-up, whatever its cause |
| A third of the nodes beyond a quorum may be late | On 15 nodes that is two parity symbols, and any three nodes can be late or lost without a second trip |
| The upload's record names its holders, and only they need parity | A restarted node copies one slice from one holder. Only a wiped one gathers whole payloads |
| A cached slice is *live* by a function of the ledger's state, evaluated only when slots run out | Nothing is marked at apply time, so no order of frames, commits and snapshots can leak or lose a slot |
| Stores and blends have separate links | With one, a blend that reads a slow disk made every holder late, and uploads were refused despite a quorum. I saw that on paper only |
| The upgrade converts nothing in place | Each node finds that it lacks its fragments, and the catch-up builds them from the old parts. A kill needs no recovery code |
| If all holders of a slice are down, the next node stands in with full copies | A full copy is just the highest parity count, so the round and the catch-up needed no second format |

Gone: loads in a blend, warmth counts, timed lifetimes, substitutes, the model cache with its fetch from the owner, the two blend queues, and write priorities.
The heartbeats still carry latencies, from which the status names a slow node. That node also redirects its clients and gives up etcd's leadership, but no round depends on it.

## Rejected: a home node for each client

Whole uploads on a few nodes, with neighbors only from there, were prototyped beside the grid. They ran at 763 to 964 syncs/s on five nodes and 1,733 to 2,064 on fifteen,
against 579 to 778 and 1,586 to 1,723 for the grid's prototype. But the models get worse. The table has the share of the gain over local training that remains, with 12,000 clients on 15 nodes.

| Homes | All clients | Rare types | New clients | Busiest node when a third of the types close together |
|---|---|---|---|---|
| By hash | 84% | 43% | 93% | 1.1 x the mean |
| By similarity | 97% | 99% | 87% | 2.9 x |
| By hash, and one fetch for each sync | 98% | 93% | 98% | 1.1 x |
| By similarity, and one fetch for each sync | 100% | 100% | 100% | 3.6 x |

A fetch brings the quality back, and with it a transfer, a cache and a load inside the blend. Similar stores also close at the same time. Neither prototype is in this repository.

## From the first version to the last

Separate 4-core machines, TLS, a new connection for each sync, `int8`, 12,000 clients, a closed loop. Each row adds to the one above, and has one to four runs of 12 s
that did not alternate. Hosts drift by a third within an hour, so the small steps are not established; the next section reverses single decisions.

| Five nodes, 480 in progress | Syncs/s | CPU ms |
|---|---|---|
| 0.2.0 | 560 | 11.4 |
| The grid, with rounds 20 ms apart | 616 to 655 | 10.5 to 11.5 |
| Three store channels for each peer | 648 to 657 | 10.3 to 11.3 |
| Not kept: CUBIC instead of BBR | 580 to 625 | 10.7 to 12.8 |
| Two channels, and a switch interval of 5 ms | 692 | 10.8 |
| The same with rounds 60 ms apart | 762 | 9.6 |
| The interval follows the cluster's median sync time | 779 to 859 | 7.8 to 9.1 |

| Fifteen nodes, 1,100 in progress | Syncs/s | CPU ms | p99 s |
|---|---|---|---|
| 0.2.0 | 829 | 22.0 | 3.4 |
| The grid, paced as above | 1,301 to 1,363 | 14.8 to 15.5 | 2.5 to 4.5 |
| Half as many NumPy calls for a frame, and steeper redirects | 1,349 to 1,379 | 14.9 to 15.0 | 1.7 to 1.8 |
| Frames received by a compiled loop, and stored by one thread | 1,512 | 13.5 | 1.6 |
| The prototype, which has no authentication, checksums, lineage tables or reads; 750 and 1,100 in progress | 1,741 and 1,906 | 14.5 and 14.3 | 1.0 and 1.2 |

With 120,000 clients at 667 syncs/s, the compiled loop took the p99 from 945 to 1,021 ms down to 541 to 724 ms. It was 359 to 399 ms on other machines,
after the ledger's own gRPC client and the new HTTP server; I did not separate those three.

## Each decision alone

`experiments/grid/variant.py` reverses one decision at a time. These are runs of 12 s at 9b2e41a (15 nodes: 6e3fa76), two for each start, in the order of the rows.
The unchanged rows show the drift, which is larger than most effects.

| Five nodes, `int8`, 480 in progress | Syncs/s | CPU ms | Reading |
|---|---|---|---|
| Unchanged | 641, 680 | 10.2, 9.9 | |
| `no_pacing` | 635, 685 | 10.8, 10.5 | 6% of the CPU. Three rounds at a time already batch a saturated node |
| `held_inputs`: neighbors only from what the node has | 758, 715 | 9.2, 9.5 | Nothing beside the next row, so the choice stays among all latest uploads |
| Unchanged | 710, 739 | 9.7, 9.2 | |
| `short_switch_interval` | 721, 688 | 9.0, 9.0 | Nothing, once frames took no Python |
| `one_store_channel` | 603, 530 | 9.8, 10.7 | Up to 20%, but the hosts were slowing down |
| `two_slices`: half of each upload and parity | 650, 647 | 9.1, 9.4 | Nothing |
| Unchanged | 584, 583 | 10.1, 10.1 | |

| Fifteen nodes, `int8`, 1,100 in progress; the second run after a restart | Syncs/s | CPU ms | p99 s |
|---|---|---|---|
| `no_spare_replies`: one parity symbol | 1,433 | 14.5 | 2.0 |
| Unchanged | 1,445 | 14.4 | 1.7 |
| `no_pacing` | 1,239 | 17.0 | 1.9 |
| `one_store_channel` | 1,406 | 14.7 | 1.9 |

So the second parity symbol is free: what it adds in bytes, it saves in waiting. Pacing gains 17% on fifteen nodes.

Full copies were expected to lose in `float32`, where the links are the limit. Alternating on five nodes, with 6,000 clients and 240 in progress:

| | Syncs/s | Median | CPU ms | p99 s |
|---|---|---|---|---|
| 0.2.0 | 196, 186, 200, 185, 198, 189 | 192 | 23.1 to 27.4 | 1.9 to 3.6 |
| Full copies | 185, 179, 234, 190, 177, 176 | 182 | 21.6 to 25.6 | 2.6 to 4.1 |
| `two_slices` | 199, 154, 205, 203 | 201 | 21.2 to 26.7 | 2.2 to 4.8 |

Two slices are about 10% faster there, and have half the working set. Full copies stay, because with two slices the loss of two nodes, which five must
tolerate, can take both holders of one, and that is the stall of the next section.

## What the grid did not cure

- **All holders of one slice.** With nodes 1, 6 and 11 of 15 killed for 20 s in the closing burst, uploads were saved, but models took up to 35 s and 9 of 8,960 operations
  ran into the generator's timeout of 15 s. The stand-in needs 2.5 GB of symbols through one link, which is 10 s at best, and it decoded about 430 uploads a second.
  Splitting the slice's columns among all survivors would divide that by twelve, but needs a second kind of blend request. That is 5 of the 455 sets of three nodes, so I left it.
- **Fronts at ten times Fenlow.** They arrive at 6,000 a second, four times the capacity. Each takes at least 4 s to drain, and clients that are told to return later make it 12 to 23 s.
- **CPU beside Flower.** On loopback the bytes of five copies cost 1.3 ms of a sync's 4.4 to 6.5. The interpreter takes 1.2 to 1.7 ms, thread wake-ups 0.5 to 0.8 and five etcd members 0.5.
  No function has over 8% of the GIL's time. I found that the comparison had not saturated fedkin, with rounds of five uploads, and expected that to close the gap. It gained a quarter on a loaded
  machine (6.1 to 4.5 ms) and nothing on an idle one, where five nodes on one disk then met its write limit of 350 MB/s in two of three runs.
- **Not kept: one write to the I/O thread for all responses of a round.** That write was the largest entry of the GIL's profile. CPU per sync was 4.3 to 5.0 ms with it, and 4.3 to 4.8 without.
- **Not built: BLAKE3 without a release of the GIL.** I expected the two digests of each sync to explain the length of a round. A wall-clock profile gave them 8% of it.

## What limits it, and how I found out

- **The GIL, through its hand-overs.** Machines stayed 70% busy whatever I changed, and a commit took 200 ms while the network's round trip was 10 ms. The event loop used 27% of a
  core and ran 30 ms late. A preloaded wrapper of `PyEval_SaveThread` counted 3,700 releases a second on one node, and a wait of 1.5 to 2 ms after each long one. `np.arange`, `bincount`,
  fancy indexing, `os.urandom`, `zlib.crc32` and each SQLite row all release it. Pinning the node to two of its four cores lost nothing.
- **Rounds, not uploads.** Fitting CPU per sync to the round size gave 7.5 ms for each upload and 24 ms for each round on five nodes. On fifteen a round costs about 100 ms, a quarter of it in etcd.
  So pacing gained more than all other tuning together.
- **Cold caches.** A NumPy call that takes 2 µs in a loop took about 20 µs after a wake-up, behind a megabyte of frames. Work for each wake-up matters, and microbenchmarks hide it.
- **The links.** They carry 200 to 300 MB/s for each machine, and cost it 8 to 10 ms of CPU for each MB sent and received. A sync's 1.05 MB on five nodes thus allows 950 to 1,430 syncs/s, and
  its 1.35 MB on fifteen 2,200 to 3,300. TLS between nodes alone costs a fifteen-node sync 3.1 ms in the processes, the client's exchange 2.2, the kernels 1.2, the disks 0.6 and etcd 1.5.
  That floor of 8.6 ms without any Python is 34 to 39% of what 0.2.0 takes on the same machines.

At 1,400 syncs/s fifteen machines are 75 to 80% busy, which is 33 ms for each sync. The nodes and etcd are 15 of them, and the tunnel and the kernel's network work the rest.
The interpreter is 4. So no work on the Python can give the 2.8 times that the prototype's figures suggested, unless the machines' links cost less.

## Wrong guesses

- **The network was full.** Store phases of 100 to 200 ms looked like queues in the tunnel, so I tried more channels, another congestion control and fewer bytes. None helped, and a probe during the run showed round trips of 8 to 18 ms.
- **A short switch interval helps.** It did in 0.2.0, where the loop held the GIL. With the work on threads, it only interrupted the loop more often.
- **Process priority would help,** since the tunnel preempts a thread that holds the GIL. `nice` and `SCHED_BATCH` stayed within the noise.
- **One catch-up stream is enough.** One connection between these machines carries 30 to 40 MB/s, so a stand-in decoded 230 uploads a second, and syncs stalled for 40 s. It has four streams now.
- **A restarted node is slow because of its backlog.** It took 39 s from serving to ready with 120,000 clients. Its scan of the ledger released the GIL for every row, and so did each read of a lineage on the event loop. SQLite now joins the rows.

## Own kernels instead of libraries

pyeclib holds the GIL and xxhash releases it for every fragment, so both are numba kernels, tested against those libraries. The parity needs only XOR, and is portable:
114 µs for an `int8` upload on 15 nodes against ISA-L's 79, and 547 against 288 in `float32` (`experiments/grid/parity_speed.py`). XXH64 takes 14 µs for 208 KB where XXH3 took 4.
The hash table and these kernels are why the path lost constants but hardly any lines.

## The runs behind the figures of 0.3.0

| Commit | Figures of docs/performance.md |
|---|---|
| 95ecc4f | All that have no mark, on 62 machines at once, alternating with 2098167 three times |
| 9b2e41a | Three nodes, nine in `int8`, five and fifteen in `float32`, and the losses of 2, 3 and 7 of fifteen |
| e8b20a8 | The slow link and disk, and the 12,000 training stores |
| 6e3fa76 | 120,000 clients with fronts |
| c39e8e3 | Flower. At 9b2e41a, with 160 syncs in progress, five nodes cost 0.88 to 1.16 times Flower in `float32`, and 0.2.0 cost 1.04 to 1.32 |
| c019b4d | `benchmarks/overload.py`; see [admission.md](admission.md#the-queue-before-admission) |

Further runs, on other machines:

| Load | Commit | Result |
|---|---|---|
| 120,000 clients at 667 syncs/s | 6e3fa76 | p99 of 359 and 399 ms. With two holders of a slice killed 412 ms, with two adjacent nodes 509 ms |
| The storm, two nodes cut off; paused | e8b20a8 | Longest sync 3.5 s; 5.7 s. Reads had a p99 of 13.9 s; 5.0 s |
| All five restart, `float32` | e8b20a8 | Longest sync 9.9 and 7.9 s, of which 3.9 s had no node |

In the two storms of 95ecc4f with syncs of 6.1 and 8.5 s, four generators ran 140 to 170 ms late, where five gave 2.5 and 4.2 s. Three nodes get 1,600 reads and retries a second
beside a front of 600 syncs, and each read blends again. A cache of recent models would not help, since these clients have been away.

Of 300 versions of the training stores that I tried to recompute, one process with 50 did not finish within its limit beside `fedkin audit uploads`. That audit took 203 s for 67,254 small uploads,
with a request to each node for each one. In batches it is 4.6 times as fast for such uploads and 2.3 times for 200,000 parameters, on five local nodes.

The upload's path has 5,944 lines and 61 constants, against 5,002 and 103 in 0.2.0, both traced in a five-node sync. The aim was two thirds of each. The lines went into kernels that replace
libraries (TLS, HTTP, gRPC, parity, checksums), which the count of 0.2.0 does not include.
