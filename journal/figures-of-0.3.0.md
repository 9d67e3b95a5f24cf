# The performance figures of release 0.3.0

The manual had these until release 0.5.0, which did not repeat the runs with `float32`, pauses, slow nodes, overload, training stores and the dashboard.
They are of commit 95ecc4f, and those marked \* of [slightly earlier ones](grid.md#the-runs-behind-the-figures-of-030). The servers were AMD EPYC guests with 4 cores and 16 GiB.

## Throughput

A closed loop (`--concurrency`, 180 to 1,100) for 12 s, with 12,000 clients in `int8` and 6,000 in `float32`. Ranges cover two to six runs.
The limit is what links of 313 MB/s allow, the mean that `benchmarks/roofline.py` [measured](roofline.md).

| Nodes | Encoding | Syncs/s | Limit | Median's share of it | CPU ms per sync, with etcd | 0.2.0: syncs/s, CPU ms |
|---|---|---|---|---|---|---|
| 3\* | `int8` | 498 to 542 | 1,510 | 34% | 6.4 to 7.2 | |
| 5 | `int8` | 712 to 812 | 1,500 | 51% | 8.1 to 9.2 | 504 to 618, 10.5 to 11.9 |
| 9\* | `int8` | 996 to 1,107 | 2,560 | 41% | 11.1 to 12.5 | |
| 15 | `int8` | 1,310 to 1,591 | 3,400 | 44% | 13.3 to 15.9 | 583 to 895, 20.9 to 26.5 |
| 3\* | `float32` | 156 to 172 | 390 | 40% | 16.3 to 16.9 | |
| 5\* | `float32` | 176 to 234 | 390 | 47% | 21.6 to 25.6 | 185 to 200, 23.1 to 27.4 |
| 9 | `float32` | 445 to 464 | 660 | 70% | 25.0 to 25.2 | |
| 15\* | `float32` | 571 to 578 | 900 | 64% | 32.1 to 32.8 | 434 to 450, 38.9 to 40.3 |

The machines' CPU is the bottleneck: they are 75 to 80% busy, over half of it with the tunnels. An idle cluster's median is 56 to 67 ms in `int8`, as in 0.2.0.

### Beside Flower\*

`python benchmarks/flower/compare.py --encoding int8`, three runs on loopback without TLS, on 32 cores. The figures are ratios of CPU per sync.
Flower stores, hashes and replicates nothing. In the two worse runs the five nodes were limited by their shared disk.

| fedkin in `int8` | To Flower in `float32` (6.2 to 6.8 ms) | To Flower in `int8` (3.2 to 3.4 ms) |
|---|---|---|
| One node | 0.35 to 0.37 | 0.68 to 0.73 |
| Five nodes | 1.03 to 1.36 | 2.04 to 2.50 |

## The closing burst

The default load on five servers: 12,000 clients, and 8,000 syncs in 120 s, 30% of them in four fronts of 600 per second. The node of etcd's leader
fails at the peak for 45 s. `int8` has three runs, and `float32` one. Every operation completed, and every model was complete.

| Failure | `int8`: p99 ms | Maximum ms | 0.2.0: p99 ms | `float32`: p99, maximum ms |
|---|---|---|---|---|
| None | 556 to 627 | 784 to 1,027 | 577 to 847 | 2,316, 2,764 |
| Killed | 580 to 859 | 909 to 1,300 | 1,243 to 1,463 | 2,722, 3,283 |
| Paused | 503 to 600 | 1,104 to 1,905 | 956 to 1,561 | 2,774, 3,715 |
| Cut off from its peers | 379 to 812 | 1,198 to 1,354 | 1,120 to 1,906 | 3,257, 3,643 |

The median is 65 to 86 ms in `int8`, and 120 to 136 ms in `float32`. The fronts reach or exceed the throughput, so the tail is queueing.
With `float32` a node has 9.8 GB resident, and the default `cache_bytes` holds five sixths of the latest uploads.

## Failures and overload

In `int8` unless stated. No answer was wrong, and every operation completed unless stated. [promises.md](../docs/promises.md) has chains of faults.

| Nodes | Load | Result |
|---|---|---|
| 5 | All restart at 67 syncs/s, two runs | A quorum is back after 3.8 s. The longest sync then takes 1.2 to 1.5 s, and 3.5 to 3.7 s in `float32` |
| 5 | One runs a quarter of the time | 85% of the throughput. At 100 syncs/s the p99 is 578 ms instead of 121. Status names the node under load |
| 5\* | One has a link of 500 Mbit/s; a disk of 100 MiB/s | 93%; 85% of the throughput. At 133 syncs/s the p99 is 324; 146 ms instead of 178. Status names the node |
| 5 | A third of the fleet reconnects at the peak, while two nodes are cut off; paused | Two runs each. The longest sync takes 2.5 and 8.5 s; 4.2 and 6.1 s. The returning clients' reads have a p99 of 2 to 21 s |
| 5 | 1,400 more syncs/s for 60 s | 520 to 680 syncs/s complete for 45 s, and about half as many afterwards. A tenth time out after 120 s. The generators fell 7 s behind |
| 15\* | Two; seven adjacent nodes are down for 20 s in the closing burst | The longest sync takes 0.6; 1.4 s |
| 15 | 120,000 clients at a steady 667 syncs/s | p99 of 408 and 506 ms, and 446 ms while two holders of one slice are killed and return |
| 15\* | 120,000 clients, 80,000 syncs in 120 s with fronts, one node killed | p99 of 11.6 s, maximum 22.6 s. The fronts are four times the throughput |

Nodes that share one core keep 96 to 99% of their throughput at twice their capacity, and 42 to 109% at about five times (`benchmarks/overload.py`\*, eight runs).

## 12,000 training stores\*

Each store trains the default forecaster on synthetic sales and syncs in `int8`. There are 200 machines with one core and five servers,
one of which is killed for 40 s. One run.

```sh
fedkin simulate --admin-file admin.toml --federation wide --stores 12000 --rounds 8 --round-interval-s 30 \
    --concurrency 1 --compare-local --shard-index 0 --shard-count 200    # on each machine, with its index
python benchmarks/check_simulation.py output/simulate/wide               # with the files of all shards
```

| Figure | Result |
|---|---|
| Syncs completed | 67,254 of 67,254, in 221 s |
| Latency | p50 117 ms, p99 308 ms, maximum 641 ms |
| Uploads that are readable and durable afterwards | All |
| Random versions recomputed from their lineages | 250 of 250 match |
| Forecast error (mean WAPE) | 15.0%, against 16.4% for local training and 39.0% for seasonal naive |

## The dashboard

```sh
python benchmarks/dashboard.py --clients 120000
```

Three idle nodes with 120,000 clients of 1,000 parameters, one run on a shared machine with a load average of about 40.
The probe is `/healthz` in a loop, which waits while the node's event loop is blocked.

| | Duration | Node CPU | Longest probe |
|---|---|---|---|
| Client list, uncached | 1.0 s | 0.5 s | 4 ms |
| Map, uncached | 2.3 s | 1.8 s | 12 ms |
| A minute without a dashboard | | 4.8 s | 13 ms |
| A minute with one | | 6.4 s | 12 ms |
| Every route, 16 requests at a time | 2.8 s | 2.8 s | 55 ms |
