# Rounds in one process

This entry describes the design up to release 0.2.0 (2098167). [grid.md](grid.md) says what replaced which part, and why.

## Problem

On five 4-core machines with TLS, release 0.1.0 served 120 to 200 syncs/s for 43 to 57 ms of CPU each. With models of 1,000
parameters it still took 15 ms, so a third of the cost was per message. Every upload had its own frames, its own disk write and its own
blend request on every node, and each of them crossed a channel between a worker and the main process. That design runs at
commit 0bfaa27, and [worker-processes.md](worker-processes.md) describes it.

## Design

A coordinator takes the uploads that have arrived, at most 32 or 8 MiB, and treats them as one round: one frame to each node, one synced
write there, one blend call for each slice, and one ledger entry. An idle node starts a round at once, so batching adds no delay. The
long calls release the GIL, and small ones run on the event loop. The sync path went from 3,618 lines to 3,122, and from 81 numeric
module constants to 59.

## The gain of each change

Five 4-core machines with TLS, 2,000 clients, a closed loop. Each row is one or two pairs of runs on the same machines. Machines differ by up to
a factor of three, and one machine by 20% within an hour, so only differences within a row count, and small ones are not established.

| Change | Before: syncs/s, CPU ms | After |
|---|---|---|
| Rounds, one process and raw slices, with the event loop's TLS; float32 | 200, 43 to 44 | 197 to 214, 25.7 to 26.5 |
| The same with int8, which the old path also got | 407 to 496, 19 to 22 | 367 to 403, 14.4 to 15.6 |
| A round that is not full waits for the running one; int8 | 397, 12.9 | 454, 11.5 |
| Small kernels on the event loop, not on threads; int8 | 397, 12.9 | 461, 11.5 |
| A GIL switch interval of 0.5 ms; int8 | 425 | 438 |
| Rejected: only one running round; float32 | 201 | 176 |
| Rejected: four running rounds; float32 | 264 | 243 |
| Rejected: rounds of 4 MiB; float32 | 264 | 228 |
| Not a change: 480 syncs in progress instead of 240; int8 | 481, 11.8 | 607, 9.8 |
| Not a change: clients keep their connections; int8 | 474, 11.0 | 518, 9.6 |

[peer-transport.md](peer-transport.md) and [placement.md](placement.md) have the gains of the transport and of the layout. Rounds, the single process and the
layout replaced the old path in one step, and were not measured apart.

## Wrong guesses

- **Less CPU would mean more throughput.** The first row saves 40% of the CPU and gains nothing. The machines' tunnel takes more CPU for a
  byte than the node does ([roofline.md](roofline.md)), and a round is as slow as its slowest node. The servers are 55 to 75% busy at saturation.
- **More threads would help.** A wake-up is expensive on these machines: `finish_task_switch` had 15 to 30% of the samples. Every change that
  removed hand-overs gained, and every one that added concurrency lost.
- **There would be one more hot spot.** The profile is flat. One node alone spends 31% in the blend, 28% in the kernel and 20% in the interpreter.
- **A late blend should be given up, and its models built one by one.** After a restart of all nodes that multiplied the work, and syncs took 31 to 60 s.
  A round now waits for its blend.
- **Rounds would make 15 nodes cheap.** Each coordinator still sends every round to every node. With three times the coordinators a round is a third as
  large, so a sync causes nine times the messages. CPU per sync grows with the node count as fast as the cores do ([scale.md](scale.md)).
