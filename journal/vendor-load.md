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
