# Admission: slow clients, stalled clients and floods

## Problem

A store on a 1 Mbit/s link needs 6.4 s for an upload and as long for the model, while the node's own work takes
milliseconds. With 20% of 120 syncs per second on such links, a node has some 300 transfers open. One limit on
concurrent requests cannot fit both: at 256 the slow stores take all slots, and at 2,000 an overloaded node queues
for many seconds.

## Design

Requests are counted by what they wait for. Those that wait for the node are limited to 256. Those that wait for the
network are limited only in bytes, 1 GiB, which is 1,300 syncs. A request is charged before its body is read and until
its response has left the process. Each client has its own limits as well, checked after authentication so that their
tables stay bounded.

One node with TLS, 1,600 syncs of 800 KB in 13.3 s, on a shared machine that could not quite keep up with that rate
(`fedkin bench burst --nodes 1 --tls --clients 1600 --syncs 1600 --duration 13.3 --front-share 0`, one run each):

| Load | Completed | p99 of the fast clients | Attempts per operation |
|---|---|---|---|
| No slow links | all | 2.8 s | 1.000 |
| 20% on 1 to 3 Mbit/s | all | 2.4 s | 1.002 |
| The same in 2.7 s (600 per second on one node) | all | 16.5 s | 1.38 |

## Wrong guess: evict the oldest body

When the bytes are used up, an unfinished body is aborted to make room, so that stalled clients cannot lock out the
others. The first rule took the oldest body once it was 1 s old. It passed its test with stalled clients, and is a
livelock with slow ones: the oldest is the one closest to finishing. A large model would hit this at the default
limit, since 16 uploads of 64 MiB fill it.

With `max_admitted_bytes` cut to 16 MB, 150 syncs in 5 s, 80% of them on slow links, one run each:

| Rule | Slow syncs completed | Duration | Attempts per sync | Fast syncs, p50 |
|---|---|---|---|---|
| Oldest, after 1 s | 19 of 118 | 96 s, to the clients' deadline | 20.5 | 3.1 s |
| The oldest if later than 1 Mbit/s explains; else the youngest over 1 s, sparing the older half | 118 of 118 | 39 s | 5.4 | 3.1 s |

The rule uses age because the body is read in one call, which hides its progress. Reading it as a stream would show
the progress and cost 0.6 ms per sync ([http-server.md](http-server.md)).

A response cannot be aborted in the same way. A client that reads nothing holds its bytes until the kernel resets
the connection after 30 s, and can hold at most 8 responses.

## Retry-After follows the backlog

With a fixed 1 to 3 s, a crowd that needs a minute returns every few seconds ([scale.md](scale.md)). Each node now keeps
a virtual queue: a refused request gets the next free time, and the times are spaced by the measured service interval.

| Choice | Reason |
|---|---|
| Reserved times, not queue length / rate | The real queue is always 256 long at a refusal, so it says nothing about the crowd outside |
| The interval is measured only while 16 requests are in processing, and one sample is at most 0.5 s | Otherwise an idle time or an election would look like a slow node |
| Retries arrive at 1.25 times the rate | An error in the rate then costs attempts and not throughput |
| At most 30 s, and 15 to 30 s at random beyond that | A client gives up after 150 s, and should try again shortly before |

One node on one core and three generator processes on three, without TLS, one run each on a busy AMD EPYC machine:
`fedkin bench burst --admin-file admin.toml --clients 6000 --syncs 6000 --duration 15 --front-share 0`

| | 1 to 3 s | By backlog |
|---|---|---|
| Attempts per operation | 9.4 | 2.4 |
| Syncs completed | all | all |
| Syncs/s | 87 | 83 |
| Server CPU time / duration | 0.95 | 0.98 |
| Latency p50, p99 | 35 s, 63 s | 29 s, 66 s |

The node never idles, and throughput did not rise: without TLS a refusal is cheap. The gain with TLS is not measured.
On four cores the generators saturated on their own handshakes, and a third or more of the syncs timed out under both rules.
Their readiness probes open connections too, which the attempts do not count.

## The rate limit needs two buckets

Simulations sync one client tens of times a second, so the request rate defaults to 50 per second. That protects the
CPU but not the disks: one store in a tight loop could write 50 × 400 KB × 86,400 = 1.7 TB a day to each node, and a
full disk refuses everybody. A second bucket allows 8 GiB a day through each node, all at once if the client likes.
That is 10,000 syncs of 800 KB, and it still admits the largest model every 15 minutes.

Both are per node and in memory. A cluster-wide limit would need a ledger record or a peer call per request, to gain
a factor of N in a bound that has a factor of 100 to spare.

## Enrollment

Writing each of 12,000 credentials files with its own `fsync` and a directory `fsync` took 26 s, even from 32 threads.
Writing them to a staging directory, syncing once and renaming takes 6.5 to 7.6 s for the whole command on the same
loaded machine. In both, a token becomes valid only after its file is durable, so an interrupted run can be repeated.

## Refusing is too expensive for heavy overload

A refusal with `Retry-After` costs a handshake, and so does the first probe of a queued client. At five times the capacity
there are several of each per sync. So past 256 refusals over a quarter of the completions, a node whose queue is half
full accepts connections itself and answers with a seven-byte TLS alert. In 0.2.0, Granian's descriptors pointed at another listener meanwhile.

| Alternative | Why not |
|---|---|
| Drop SYNs, or stop accepting | Silence looks like a failed node, so clients race the others and give up after 15 s |
| Always decline when the queue is full | An ordinary front would lose `Retry-After`, and curl and 0.1.0 a clear error |

The price is that health checks and scrapes on new connections are declined too.

`benchmarks/overload.py`: three nodes on one core, 210 KB, one minute. Goodput per CPU second of the nodes, against the closed-loop
peak just before. The machine's load average was 35 to 100, and the peak itself moved between 91 and 157. Each row adds to the last.

| Version | Twice | Five times |
|---|---|---|
| 0bfaa27 (its generators reached only 0.8 times the peak, and still) | 57% | |
| Decline once 10 s of work is refused; probes wait for the queue delay that a node states | 81% | |
| 5 s; decline in batches; back off 2 to 10 s | | 75%, with starved generators |
| The new sync path; clients lengthen their timers when these are late | | 91% (40 s) |
| Queue of at most 3 s | 75% | |
| Count refusals instead of their backlog; count bodies in transit | 92%, 137% | 52%, 88% |

At twice the capacity the backlog rule hovered at its threshold and paid one full refusal per sync. Over 100% is partly larger
rounds and fewer probes than in the closed loop, and partly noise. In the run with 52%, three other benchmarks shared the
generators' cores, and most syncs failed after few attempts, as they did with starved generators before. I did not prove that cause.
In a diagnostic run at six times, a node completed about 54 syncs/s while it declined 450, against 38 at the peak. No sync over 1 s started after a
backlog's end in any run of the last three rows. At five times, over half of the syncs reach the client's limit of 150 s, since
the backlog is four minutes of work.

## The queue before admission

With the node's own I/O threads, goodput at twice the capacity fell to 43%, and admission refused nothing. On a saturated core the I/O threads
got a fifth of the time, so the queue formed in the kernel: 4,096 connections on each node. Waiting clients tried the other nodes and
sent probes, up to seven connections for each sync, and the nodes did handshakes for clients that had given up.

`TCP_INFO` tells how long a connection has waited, and whether its client has left. Once one has waited 3 s, the thread declines all that
have waited 0.1 s, until 3 s pass without any. So a front may still queue, while in a lasting overload the wait stays below the
0.15 s after which a client tries a second node. One limit of 3 s would keep all that duplicated work. The time of a pause does not count.

`benchmarks/overload.py`, all nodes on one core and the generators on six, with a load average of 20 to 110 on the machine's 32 cores. The peak is now the
best of 36, 120 and 300 clients in a closed loop. The first two rows had only 120, against which a trial of the new rule reached 122% at five times.

| Version | Nodes | Load | Goodput, share of the peak, each run |
|---|---|---|---|
| f7586c6 | 3 | Twice | 43% |
| Take all waiting commands | 3 | Twice | 64% |
| Decline by the wait (c019b4d) | 3 | Twice | 96%, 96%, 99% |
| The same | 5 | Five times | 109%, 70%, 77% |
| The same | 3 | 4.4 and 4.7 times | 42%, 50% |

So the aim of 90% holds at twice the capacity and is missed at five times. The same closed loop moved by up to a third between the start and the end of a run, which
limits all these figures. At five times the nodes decline up to 2,600 handshakes a second. One takes 19 µs on a thread that does nothing else, so that is at least 5% of the
core, and it comes out of the I/O threads' quarter. I suspect that this share bounds the goodput, and have not tried a lower priority for the other threads or a longer backoff.
A third to a half of those syncs reach the client's limit of 150 s, since the backlog is four minutes of work.

In the last row the generators could not offer five times the peak of about 190 syncs/s. They fell behind their schedule, most syncs timed out unanswered, and the nodes'
core was partly idle. Five nodes have a lower peak, which is why the row above uses them. Two further runs overlapped on the same cores by mistake, and gave 75% and 71%.
With the new rule, the last sync over 1 s started at most 4 s after the backlog's end. At twice the capacity that end comes 103 to 125 s after the overload, when about 60 s of work remain, because declined clients wait up to 40 s.

## A reconnect storm

On separate machines, before 666a1ba, a storm's reads had a p99 of 16 s. Seven cores cannot run 12,000 clients' storm: an operation costs a generator 4 to 8 ms, and
a node 2 to 3 ms. So one node got its share, a third of the fleet: `--clients 4000 --storm-share 0.33 --encoding int8 --syncs 450 --duration 20 --front-share 0`. One run each.

| One node | p99 of reads, retries | Longest sync |
|---|---|---|
| Two cores | 0.15 s, 0.16 s | 0.17 s |
| One core, a share of 0.6, f626070 | 4.3 s, 8.4 s | 5.7 s |
| The same with the new server and 666a1ba, which saves a third of the exchanges | 2.2 s, 2.4 s | 2.5 s |
| Three cores, `float32`, 1,200 returning clients | 9.8 s, 10.3 s | 1.5 s |

The last row has the pattern of the separate machines, and its one blend thread was the bound. The full storm needs 6,000 blends, so three nodes that
blend 125 a second take 16 s, whatever the queue does. To study that case, I limited a node's blend rate with a sleep. Then the storm took up to three times as long as its work:

- An admitted read sends nothing until its model is ready. A client with one endpoint takes 1.5 s of silence for a load balancer's dead node, and repeats the request.
- Since 666a1ba a confirmed retry waits for its model too, without `100 Continue`. After 0.45 s its client offers it to the other nodes.

Each copy was blended. Now the queue of reads holds 1 s of work instead of 3 s, and a retry gets `model_pending` at once if reads wait over 0.3 s.

| p99 of reads, retries | Before | After |
|---|---|---|
| One node at 60 blends/s, 600 returning clients, 17 s of work | 43 s, 44 s | 15 s, 16 s |
| Three nodes at 50 blends/s, 750 returning clients | 8.4 s, 13.0 s | 4.1 s, 4.7 s |

I measured the two changes only together. Two guesses were wrong. A queue of 1,024 reads, to save refusals, raised the p99 from 18 to 36 s at 150 blends/s.
Removing the retry's deadline, in case rows expired while they were blended, left it at 47 s. The benchmark is harder than the client library, whose recovery asks only for the receipt and so needs at most one blend.

## Connections without a token

Granian accepts without a limit and has no list of connections. Release 0.2.0 watched its lowest free descriptor, found the HTTP sockets
in its own table, and shut down those that have been silent longest. Three wrong versions came first:

| Version | Failure |
|---|---|
| Only close idle connections | A flood outran it at a limit of 1,024, and the scrubber's `open` stopped the node. File opens now wait |
| Also stop accepting | At EMFILE Granian spins on `accept` and closes nothing, even on an empty listener. A reserve of 16 descriptors ends that |
| Decline meanwhile, and order by the last reply | Real clients waited up to 18 s, and a waiting request looked older than answered ones |

Two processes opening connections as fast as they can for 12 s, while one client syncs through the same node:

| Open-file limit | Connections | Node | Sync, median and maximum |
|---|---|---|---|
| 20,000 | 60,000 | No EMFILE | 0.07, 0.56 s |
| 1,024 | 24,000 | Runs; brief EMFILE | 2.6, 14 s |
| 256 | 15,000 | Runs; brief EMFILE | 1.2, 2.2 s |

That was no hard bound. The node now owns `accept` and has a fixed table of connections ([http-server.md](http-server.md#replacing-granian)).

## Steering

A store's hints are 15 minutes old, so the node decides: it redirects the share of first attempts by which its queue delay exceeds
1.5 times the median plus 0.1 s, to the better half of its peers. With one of five nodes running a quarter of the time, at 200 syncs/s, that
node answered 16% of the requests and p99 was 0.9 s. Two alternating pairs of runs show no clear gain at that
load, where the slow node delays every round anyway. I could not measure it at saturation on separate machines, where it should matter.

| p50, p99, maximum in ms | With steering | Without |
|---|---|---|
| First pair | 82, 884, 1,238 | 67, 1,308, 1,905 |
| Second pair | 63, 746, 904 | 43, 729, 1,058 |

## The thresholds of release 0.5.0

When memory is short, bodies unfinished after 1 s are refused first. The older half of them is spared while 1 Mbit/s explains their delay.

An upload whose client disconnects within 0.5 s of its body is taken beyond the limit on waiting requests. So without `Expect`, that 503 follows the body by 0.5 s.
Bodies that wait for this decision get an eighth of `max_admitted_bytes`, and no upload is taken beyond the limit once three quarters of the node's bytes or requests are in use. Further ones get the 503 before their body.
A body that is answered early is discarded. While it arrives at 16 KB/s or more, its client need not read.

These limits refuse the federation above its [share](../docs/federations.md) first.

`Retry-After` is 1 to 3 s for 429. For `overloaded` it is the federation's backlog on that node, 1 to 30 s, or 1 s for an upload while another node is idle and for a read while the node waits for a quorum.
`Fedkin-Retry-After-Ms`, if present, is the exact time that the node has reserved for this request, up to 10 minutes. Returning earlier only adds load.

A node declines TLS handshakes with the alert `user_canceled`. The client library offers the ALPN name `fedkin-federation-` plus the first 12 hexadecimal digits of the SHA-256 of its
federation's name. Such a client is declined only while its federation has a backlog, or if it has waited too long for the handshake. Four bytes follow the alert: the retry delay in milliseconds, little-endian.

Other clients are declined during a backlog of 2 s if only one federation has used the node for 15 minutes. Once the wait for a handshake has been too long, at most 3 s, they are also declined if they wait over 0.1 s. Wait 2 to 10 s at random, longer each time.
`fedkin_request_errors_total{operation="handshake"}` counts these. At least 50 handshakes a second are exempt, for health checks, scrapes and the admin commands: those whose ALPN list lacks
`fedkin-backoff`. The client library offers that name beside `http/1.1`. A fleet of your own clients should too, or it uses up the exemption.
