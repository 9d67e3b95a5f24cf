# Fair shares and assigned retry times

## Problem

A node had one queue limit and one retry schedule, and declined handshakes before it knew their federation. So one
federation's overload gave the others a p99 of over a minute. A declined client guessed its delay, and nodes idled while
a backlog remained.

## Design

- **Admission.** A request is refused if the queue would be full even with every other federation cut down to this one's
  count for its share. Fixed quotas were rejected on paper: with 1,000 federations each is below one request, so a
  federation with 5 requests would compete equally with one that has 200. Bytes and connections use the same test.
- **Handshakes.** The library puts a hash of its federation into the ALPN list, which the I/O thread reads without
  cryptography. Four bytes after the declining alert hold the client's retry time.
- **Pacing.** Each federation has a virtual queue of up to 10 minutes at 1.25 times its measured rate, which predicts
  2.25 attempts. Priority for returning clients was not built: it changes their order, but not the number of attempts.
- **Storage.** Usage is the upload count minus the expired count, which takes one history lookup for each expiry.

## Measurements

`benchmarks/overload.py --factor 2 --duration 25 --small-federations 20`: three nodes on one core of a busy machine, with a
peak of 183 to 199 syncs/s. One run each. The rates omit the small federations' tenth of the peak. The first row's
latencies include the drain, and the others' only the overload. Admission and pacing were measured only together.

| Version | Small: p50, p99 | Their attempts | Large: attempts | Goodput | Drain: time, rate |
|---|---|---|---|---|---|
| Before | 1.0, 77 s | 1.80 | 3.3 | 81% | 98 s, 41% |
| Admission and pacing | 1.5, 2.3 s | 1.05 | 2.3 | 71% | 65 s, 61% |
| Later, with shared rounds and continuous backups | 1.6, 3.4 s | 1.13 | 2.3 | 83% | 64 s, 59% |

**The slow drain was the benchmark's.** Its 2,000 clients each had several syncs in the backlog. One that a later sync had overtaken cost a second
blend, with 0.8 disk reads for each sync. Then each sync got a new client only in the overload, whose first uploads paid for fresh memory. With new
clients in every phase, three nodes on two or three cores, and 9 to 10 s at twice the peak, one run each:

| Rounds | Peak | Small: p50, p99 | Large: attempts | Goodput | Drain |
|---|---|---|---|---|---|
| Three at a time; three cores, 100,000 parameters, a shared disk | 313 | 1.0, 4.7 s | 2.2 | 99% | 96% |
| Three at a time; two cores, data in memory, as below | 270 | 1.5, 2.9 s | 2.1 | 97% | 99% |
| One at a time, which a slow disk or a distant zone cannot afford | 293 | 0.8, 1.6 s | 2.0 | 101% | 97% |
| One *preparation* at a time | 370 | 1.1, 2.0 s | 2.2 | 101% | 72% |
| **The gate:** also wait twice as long as that preparation waited for a processor | 416 | 0.9, 1.5 s | 2.3 | 64% | 65% |
| The gate, 40 minutes later | 361 | 0.75, 1.5 s | 2.1 | 106% | 94% |
| The same at four times the peak for 6 s, of which goodput covers the last 3 | 329 | 1.0, 2.4 s | 2.4 | 62% | 87% |

The machine's speed drifted by half, which may explain the drains of 72 and 65%: the peak was not measured again after these runs.
Why goodput falls during a front at four times the peak is not traced.

**The p99 of 1 s is missed.** The order of the queue is right, but a small federation's upload shares a round of 40 large ones, which takes 0.35 s on two thirds of a core,
and first waits for the previous round and for its handshake. Smaller rounds would cost goodput, since each has a fixed cost of 12 ms.

**A decline is not authenticated**, so its delay is at most 60 s, and a node reserves no later time for one. Beyond that a client returns about once a minute. A MAC would need a key
that new processes have before their first handshake, and an authenticated refusal costs a handshake, a fifth of a sync.

## Wrong guesses

- A schedule that started at 100 syncs/s took 67 s for 60 s of work on a simulated node of 1,000 syncs/s. It now starts
  at 1,000, and the first measurement replaces that.
- A peer's disk usage is a heartbeat old, and so was the node's own. A disk of 20 MB filled its last 15% before the limit
  applied. The node now reads its own usage for each upload.
- An import keeps the source's ordinals but not its expired bytes, so a restored federation was charged 9 uploads for 2.
  Imported uploads are now counted one by one.

## The cost of a request

CPU time of the whole event loop for each sync: one node, 1,000 parameters, keep-alive, three runs of 3,000 syncs.

| Version | µs |
|---|---|
| A task and an `asyncio.timeout` for each request | 521, 477, 505 |
| Authentication without the timeout | 380, 508, 511 |
| Also a pool of long-lived tasks | 462, 400, 436 |

The ranges overlap, so neither gain is established, and the pool was not kept. In py-spy, requests are half of the loop.
Their largest parts are the two commands to the I/O thread (16% of the loop), the response's JSON (11%), the head (6%) and
the lineage entries (6%). The next step is one write of all commands for each iteration of the loop.

A client that prefers P-384 or P-521 and also has P-256 is asked for P-256. That costs it a round trip, and by earlier
measurements saves the node about 2.5 ms. Removing the large groups would exclude clients that have no other.
