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

## Five machines: 7704ed53

Three runs alternated with three of 7befe4f, each release with its own generator, after a preload of 12,000 clients. CPU times are scaled from one shard's report by its share of the syncs.

| Run | Syncs/s; CPU ms per sync | 7befe4f |
|---|---|---|
| 1 | 665; 12.2 | 696; 10.9 |
| 2 | 666; 12.0 | 514; 13.4. A host took 64% of one machine |
| 3 | 613; 12.1 | 582; 12.3 |
| A fourth, after the bursts | 699; 11.3 | |

The gain of a fifth that one machine shows is not visible here. In the second run the new release had 32 to 35% system time against 22 to 27%. I guessed that it came from page faults while its larger cache fills,
but the warm fourth run had 29 to 36%. It is not explained. The tunnels and the guest's agent took 0.9 cores beside the node's 1.5.

| Closing burst, node killed | p50 | p99 | Maximum |
|---|---|---|---|
| 0 | 83 ms | 830 ms | 1,053 ms |
| 2 | 90 ms | 1,406 ms | 1,787 ms |
| 4 | 100 ms | 1,631 ms | 2,685 ms |

**The goal of 0.3 s is missed, and the runs are worse than the 0.6 to 0.9 s of release 0.3.0** on other such machines, which served 712 to 812 syncs/s. Neither earlier release ran this burst beside it, so a regression is not excluded.
Five nodes serve about 650 syncs/s here and four fewer, so a front of 600 queues. Each run was slower than the one before, on the same cluster, which I did not investigate. It is not known which node led etcd.

## Fifteen machines, third run

The Vendor load ran on f1b3276d, and the rest on 975e9eb9. The hosts took up to 1.7 cores of a node, against 4.3 in the second run, so a part of each gain may be the machines'.
docs/performance.md has the figures. The changes were not measured singly here.

| Load | Second run | Now |
|---|---|---|
| Vendor at 1,000 syncs/s, a zone fails and returns | p99 3.8 to 4.3 s, maximum 12 s | p99 1.3 s, maximum 2.9 s. Reads: 3.7 s and 7.6 s |
| Vendor at 3,000 syncs/s for 20 s | p99 of at least 26 s, with timeouts | p99 8.2 s, and all complete: 1,906 syncs/s over 31.5 s |
| Saturation, alternating with 7befe4f | 1,560 syncs/s | 1,511, 1,361 and 1,512, against 1,405, 1,314 and 1,043 |
| A lost slice at 800 syncs/s | Unfinished after 90 s | Unfinished after 70 s |

The whole Vendor load, 3,000 syncs/s for 60 s with a failing zone, was not run, since a third of it already overloads the nodes. At that rate a node used 2.0 to 2.3 cores, its event loop 0.4 to 0.5, and 3 to 4.4 cores were idle.
The generators started up to 0.7 s late at their p99, which is inside the latencies.

**The lost slice is still a miss, but only its transition.** The generators were stopped, and their samples lost again. Two nodes' logs show `model_pending` from 1 s after the kill, and then a read limit that fell from 100 to 32 within 8 s.
Their last failure is 36 s after the kill, 11 s after the last arrival. Whether the generators then waited for their assigned retry times or were verifying lineages is unknown.
Two minutes later, with the slice still lost and decoded, 300 and 800 syncs/s had a p50 of 0.24 and 0.26 s, and maxima of 6.0 and 6.3 s.
So the stand-ins keep up once they are warm. The next step is the backlog of reads: each upload without a model returns as a read, which the falling limit refuses.

**The resize from 5 to 15 met its goal:** 8,000 syncs at 67 a second, none failed, and the longest took 2.6 s. One read took 3.3 s.

The two clusters cost 10 and 78 core-hours.

## Beside Flower, on one machine

50491a59 alternated with 7befe4f on 32 otherwise idle cores. CPU ms per sync; syncs/s.

| Run | One node | 7befe4f | Five nodes | 7befe4f |
|---|---|---|---|---|
| 1 | 2.0; 916 | 2.6; 637 | 6.0; 642 | 6.5; 1,039 |
| 2 | 2.2; 852 | 2.3; 718 | 6.0; 692 | 6.1; 1,032 |
| 3 | 2.6; 609 | 2.8; 590 | 6.0; 1,257 | 6.5; 1,177 |

In two runs five nodes served a third less than 7befe4f. They share one disk, and the new `LocalCluster` has an archive by default; neither was shown to be the cause.
