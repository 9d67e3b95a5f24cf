# Late and slow nodes

This entry describes the design up to release 0.2.0 (2098167). [grid.md](grid.md) says what replaced which part, and why.

## Problem

Every node takes part in every round, so the slowest machine sets everyone's rate. Release 0.1.0 had three policies
for that, with their own constants: one for fragments, one for blends and one for reads. A node that ran a sixth of the
time still raised the p99 tenfold, and showed as ready.

It took five versions. All figures are closed loops with `int8` on separate 4-core machines, one run each. Among 15 of
them, a plain Python loop took 32 to 110 ms, so some were always slow.

| Version | 15 nodes, syncs/s | What happened |
|---|---|---|
| Never hedge (a delay of 5 s) | 628 | The reference. A paused node would stall every round until it counts as dead |
| 1. Late after 40 ms and twice the latency; each coordinator skips a late node, longer each time | 433, 449 | Healthy machines were skipped, and repaired upload by upload what they had missed |
| 2. Late after 100 ms and four times the latency | 403 to 474 | A spare reply is not awaited, so its node was never late. Its queue grew without bound, and its own clients waited 10 s |
| 3. A spare reply can be late too | 225 to 383 | Worse, see below |
| 4. The nodes agree on which are slow | 68 to 321 | Collapse, see below |
| 5. A round waits for its blend, and a slice's last cached copy is never skipped | 504, 561, 516 | Stable in a closed loop, but not under open overload ([scale.md](scale.md#stalls-on-15-nodes)) |

## What was wrong

**Skipping by one coordinator leaves gaps.** The skipped node lacks one round's uploads, and still counts as warm. A round
of 25 syncs has 800 inputs, so nearly every blend on that node then missed one, and waited for a peer. Now a single late reply
only causes a second trip. A node is skipped from the start when half of the nodes have measured it 2.5 times slower than the
median over about 16 rounds, and then all skip it at once, for 30 s.

**I blamed the skipping for the collapse, and tuned it twice.** The logs had the cause: "node is computing its limit of
models". A round gave up its blend after 2 s, committed, and left each model to be built alone, with 8 requests each. Under
overload the hedge delay had grown past those 2 s, so every slow blend ended that way and added more load. A round now keeps its
blend for 8 s and keeps its slot meanwhile, which pushes back on admission. The promise of a refusal within 5 s is about
having no quorum, so the deadline moves while ledger entries arrive.

**Two slow nodes can be the two holders of one slice.** Skipping both sent its blends to a node that had none of it cached.

## A slow node on five

A node that runs a quarter of the time, 15 s each:

| | Healthy | With the slow node |
|---|---|---|
| Version 3, syncs/s | 464 | 268 |
| Version 4, syncs/s | 463 | 358 |
| Version 4 at 100 syncs/s, p50 and p99 in ms | 107, 248 | 115, 904 |

The p99 is that of the first seconds, before the nodes agree, and of the clients that must reach the slow node to be
redirected. A slow node postpones its repairs and its cache warming, since the uploads are durable without it.

## Left open

Never hedging is still faster on 15 unequal machines (628, on a quieter hour), because a smaller code and a standby
with twice the blends cost about what the slowest node did. At most two of 15 are skipped for that reason.
