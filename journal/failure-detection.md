# Failure detection and the tail

## The problem

In a burst, the syncs that meet a failure decide the p99. Three earlier measurements pointed at detection: a killed leader stalled commits for 0.2 s although its connections had closed,
a paused minority cost 2.5 s where a cut-off one cost 0.6 s, and on loaded machines healthy nodes [counted as unreachable](vendor-load.md) 5,778 times.

`python -m experiments.failover.measure_tail` repeats a fault under 50 syncs/s, with TLS and clients that know of no earlier failure, and prints the attempts of the slowest sync.
All figures are from three cores that other work shared, at a machine load of 20 to 150.

## A paused minority

I expected the commit's timeout, which is 2.5 s too. The traces showed a client that tried two paused endpoints, and then none for 1.3 s. Its race waits longer if its timers are late, and
measured that lateness against a deadline that depends on it. The attempt's other timer resets the same value every 0.15 s. After each reset the race took its whole extension
for lateness, and multiplied it by eight. So the probes ended every such sync, at 2.3 s. One paused node never showed it, since the first step comes before the first reset.

| Longest sync of a trial, median | 5 nodes, 2 paused | 9 nodes, 4 paused, 30 syncs/s |
|---|---|---|
| Before | 2.28 s (5 trials) | |
| The race measures its own timer | 0.59 s (7) | 2.25 s (4) |
| And its steps add 1, 2 and 3 endpoints while none has completed a handshake | | 0.89 s (4) |

Four endpoints in all were too few for four paused nodes. In an overload of seven nodes, the wider steps cost 9.9 and 10.1 ms of server CPU for each sync, against 9.5 and 9.9.
A request that a node has accepted before its pause still takes 0.6 s, or 1.1 s if the first probed alternative is paused too.

## A killed leader

Each node keeps a connection to every etcd member. When one closes, the node checks the leader at once, and does not wait for a leader that refuses a new connection.
The ordinary check still waits, or two nodes with a rejecting firewall between them could depose each other at every late request. A connection closes only once.

| Five nodes, 9 alternating trials each | Longest sync: median (range) | p99 of the 1.5 s after the kill |
|---|---|---|
| After a late request | 208 ms (182 to 453) | 316 ms |
| At the close | 134 ms (60 to 285) | 189 ms |

A machine that loses its power closes nothing, and still costs about 0.22 s.

## The election timeout and the round trip

etcd reads its timeout only at its start. By then the node has called its peers, so it has a few samples: with zones 70 ms apart, three nodes chose 774 to 834 ms.
The cap of 1 s bounds the harm of an inflated sample. The heartbeat interval stays, because members choose different timeouts. The node's own timeouts stay too: a request is already
late only after twice the usual latency. No gain was measured, since the delayed links lose no packets and 500 ms worked on them. It replaces a manual step.

## Late heartbeats

| Option | Verdict |
|---|---|
| Heartbeats from a thread without the GIL | A node with a hung event loop would look alive, and it does not help when the host takes the cores |
| A fixed 2 s | A pause on an idle cluster would be noticed four times later |
| **Three times the longest recent gap of any peer, from 0.5 to 2 s** | Chosen. Gaps of 0.2 to 0.4 s precede the longer ones under load |

In the logs of the separate machines, all 137 false verdicts of the saturation and lost-slice runs would have ended within 2 s, and nine in ten of the collapse's. That is an upper bound
on the gain. Local nodes starve evenly, count ticks and so reproduce none: **the change itself is not measured.** A link is replaced after twice the limit, since that fails all its calls.

A holder that declined used to be replaced by the stand-ins at once, which decode 32 inputs from disks because one frame is late. A repaired holder without a disk fault is now asked again for 1.5 s.

## Against the goals

| Goal | Here |
|---|---|
| p99 0.3 s in a burst while a node is killed | 0.21 and 0.23 s in two bursts of 600 syncs of 200,000 parameters in 40 s, which is a fifth of the goal's rate |
| p99 1 s while a zone fails and returns | Nine nodes at 30 syncs/s: 0.40 s after a kill, 0.63 s in a pause. In the return, 1.13 s after a kill and 0.76 s after a pause. The starting nodes take the same three cores |

## A review of the silence limit

No promise depends on it: refusals follow the upload's own deadline, and the lease for stale reads follows commits. A slow node reads all waiting heartbeats at one tick, with and without TLS, so its view does not age.
Two costs remain. One gap of 0.7 to 2 s on any link raises the limit for all peers, and it takes up to 50 s to return. And stand-ins have no hedge against silence, so a paused one then delays all blends for 2 s.
