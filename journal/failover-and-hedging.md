# Failover and hedging in the client

## Problem

A killed node resets its connections, but a paused or cut-off one is only silent, and a sync through it must still
finish within a second. Two healthy situations are silent too. A store on 1 Mbit/s needs 7 s for a body, and a
proxy or socket buffer can take all of it at once. An overloaded node queues requests for many seconds. In both,
sending the body again makes things worse.

## Options

- **A short timer** (0.5 s without progress, then also send to the next node).
- **A long timer** (10 s).
- **Probes.** After a short silence, ask the node for `/readyz`, and then other nodes. Hedge only if another one is
  ready while this one is unready or much slower. A slow link or a general overload slows all probes alike.

I did not build progress detection from TCP acknowledgements: it is specific to each operating system and sees only
as far as a proxy.

`python -m experiments.hedging.compare_policies` runs all three against five local nodes with TLS and 200,000
parameters. Each sync is a new client that knows nothing of earlier failures. The fault rows are 200 syncs in 10 s, one
run each, on a machine shared with other work. The overload row is from an idle machine.

| Scenario | Short timer | Long timer | Probes |
|---|---|---|---|
| One node paused: p99, maximum | 0.83, 0.86 s | 10.1, 10.1 s | 0.70, 0.79 s |
| Two nodes paused | 1.15, 1.21 s | 17 syncs failed | 1.22, 1.23 s |
| One node killed | 0.12, 0.12 s | 0.44, 0.47 s | 0.40, 0.53 s |
| 1 Mbit/s behind a proxy | Failed, after sending 2.5 bodies | 13.6 s, 1.00 bodies | 13.4 s, 1.00 bodies |
| 600 syncs in 10 s, all nodes on one core: maximum of each run | 494 failed, 8.9 attempts each | 4.2, 4.7, 9.6, 12.7 s | 8.8, 9.0, 30.2 s |

A kill needs no hedge, so that row shows only the spread between runs. Probes are the one policy that completes every
scenario and is quick after a pause. They are not free under overload, where the long timer is better.

## Probes snowballed too

I assumed that a probe of 100 bytes costs nothing. But the first probe of each node is a TLS handshake, a slow
handshake triggers probes of further nodes, and a cancelled probe loses its connection, so the next one shakes hands again.

| Version | Result under overload |
|---|---|
| Fixed delays: first probe at 0.2 s, another node every 0.12 to 0.4 s | 41 probes per sync; 275 silent attempts repeated in 450 syncs |
| Delays grow with the slowest response that the call has seen. A node that queued the request for long must stay unready as long before a hedge. A late failure is retried after a random delay. | 5 probes per sync; 4 repeated |

Those two runs were on a starved, shared core, where most syncs failed either way because nodes refused them. The
three changes were not measured separately. On the idle machine the second version still had maxima of 12.6, 20.2, 21.1
and 62.1 s. The third version is the one in the first table:

- A request that waits for `100 Continue` is its own probe, so its node gets no other for 1.5 s.
- Any progress ends the comparison.
- The first probe comes at 0.3 s, and other nodes are probed in waves of 1, 1, 3 and the rest, 0.5 s apart. A steady
  slow pace would take over 3 s to get past seven dead nodes of 15.

It moved the median maximum from 20 to 9 s, but the ranges overlap, so I claim no more than a likely gain. It cost about
0.05 s after a pause. What remains is one extra handshake for each queued sync. Removing it needs a heartbeat on the
request's own connection, such as HTTP/2 pings, which aiohttp does not offer.

## Expect: 100-continue

Every body waits for the node's consent, at the price of one round trip. A paused or overloaded node then costs a slow
link no upload. More important, the client knows that a node which never asked for the body cannot apply it. Without
that, one paused node would turn every refusal into an unknown outcome. For the same reason a hedge leaves an accepted
attempt running: its node may still answer that it refused.

aiohttp waits for the interim response forever, and some intermediaries never send it. So an unaccepted request is
repeated on a new connection after 1.5 s, and the third time goes without the header. The same rule gets past a paused
node behind a load balancer.

## The timeout

A cluster without a quorum should give an error soon, while a sharp front may need a minute and must not fail. One
number cannot do both. So the 15 s count from the last evidence that the cluster works, an overload reply or a ready
probe, up to ten times that. Bytes sent are no evidence, since a node without a quorum also reads the body.

## Bugs

- `iter_chunks` never ended on the second empty response of a process, because aiohttp shares one empty stream.
- If a paused node's probe hung while the other nodes were briefly unready, the first version waited out that probe's
  5 s timeout. I found this by reading. Unready nodes are now probed again.
