# The Vendor load on separate machines

## Question

Do 15 nodes of 8 cores in three zones serve 200,000 clients in 1,000 federations at 3,000 syncs/s, with a p99 of 1 s, while a zone fails and returns? If not, which thread or link limits them?
And do they keep every sync under 5 s when the three holders of one slice fail at 800 syncs/s?

One machine of 32 cores cannot answer that. It serves 1,000 federations correctly on three nodes, but 15 nodes at about 10 ms of CPU for each sync need 30 cores for the servers alone,
the generators 10 more, and all share one disk. The smallest cluster that answers it is the load's own 15 machines, and four generators of 8 cores.

## First run: d462b217

AMD EPYC guests whose hosts took 0 to 5.5 of the 8 cores, with traffic through tunnels on the same cores, TLS, `int8`, a connection for each sync, and no archive. One run each. No answer was wrong.

| Load | Result |
|---|---|
| Enrolling 200,000 clients in 1,000 federations, and one sync of each | 278 s |
| Vendor, 3,000 syncs/s for 30 s, no fault | **Collapse.** Far under 1,000 syncs/s were served, and the backlog had not drained after 9 minutes |
| Then 1,000 syncs/s for 25 s | p50 0.55 s, p99 4.2 s, maximum 12 s |
| 24,000 clients of 200,000 parameters, saturated | 1,730 syncs/s, as in 0.4.0 on other such machines |
| The same at 800 syncs/s, with the holders of one slice killed | Unfinished 90 s after the fault |

No link, disk or core count was the limit: a node used 1.5 to 2 cores. Its event loop used 0.3 of one, but ran 0.3 to 0.45 s late, so it was waiting for the GIL. The collapse feeds itself:

1. A late event loop misses heartbeats, so its peers call it unreachable (5,778 times).
2. Its slice's blends are hedged, declined and given to stand-ins, which decode from the disks.
3. Each late round splits into a separate blend for each federation, with its own threads and TLS connections. A node ended with 1,475 threads, 934 of them blend links.
4. Uploads get `model_pending`, and return as reads, which blend again.

Even at 1,000 syncs/s the GIL was held 58% of the time. Of that, the history's maintenance took 12% and checkpoints 7%, on all nodes in the same second. Preparing a round of 21 uploads took 50 to 75 ms.
Local runs had hidden all this, since their cores ran out first.

## Second question

The feedback was cut in five places: late blends no longer multiply, a late peer gets more time, a healthy holder is asked again before stand-ins, history and checkpoints hold the GIL less, and stand-ins decode in bulk.
Local runs never produced the collapse, so they cannot show its end. Does the same cluster now keep its throughput under overload, at which rate does it meet the p99, and does a lost slice drain?

## Second run: 73522164

Other machines of the same kind, whose hosts took up to 4.3 cores. One run each. Latencies are the range over the four generators. No answer was wrong.

| Load | Result |
|---|---|
| Vendor at 1,000 syncs/s for 20 s | All completed. p50 0.29 to 0.40 s, p99 2.6 to 3.4 s, maximum 5.6 s, 1.19 attempts each |
| The same for 40 s, with a zone killed after 10 s and started 10 s later | All completed. p50 0.5 to 0.7 s, p99 3.8 to 4.3 s, maximum 12 s |
| Vendor at 3,000 syncs/s for 20 s | 1,750 syncs/s were answered during the burst. One generator finished after 86 s, with a p99 of 26 s and 1% failed syncs. The others were stopped after about 100 s |
| 24,000 clients of 200,000 parameters, saturated | 1,560 syncs/s, p99 3.2 s |
| The same at 800 syncs/s, with the holders of one slice killed | Unfinished when it was stopped, about 90 s after the fault. A node decoded 115 to 145 uploads a second, of the 2,000 that it needs |

The collapse has ended: 4 verdicts of "unreachable" instead of 5,778 in a longer run, and about 200 threads on a node instead of 1,475. **Every goal on these machines is still missed,** and the throughput is that of 0.4.0.
I had expected the cheaper sync path to show here. It did on five nodes, but on 15 the fixed cost of a round, which every node pays, and the waits for the GIL on stolen cores set the limit.
Release 0.4.0 was not run on the same machines. The first run wasted three minutes on a second preload, and nine on generators without a time limit.

## Third question: five machines

Does the Fenlow burst have a p99 of 0.3 s on five machines of 4 cores while one fails, and what do those machines serve beside release 0.4.0?
One machine cannot answer that: its five nodes share one disk, whose write rate is their limit, and have no links. The smallest cluster is the load's five machines and two generators of 8 cores.

## Fourth question: fifteen machines again

The ledger's share of the event loop, its lag in the redirects, and the stand-ins have changed. Do 15 machines now meet the Vendor load and the lost slice, what do they serve beside release 0.4.0,
and does a resize from 5 to 15 delay syncs at the mean load? Local runs show each change's direction, but their cores run out at a quarter of these rates. The cluster is that of the first question.
