# What each node stores

This entry describes the design up to release 0.2.0 (2098167). [grid.md](grid.md) says what replaced which part, and why.

## Problem

Release 0.1.0 cached three slices of every upload on each of five nodes, but stored one slice and parity. After a restart
two thirds of the cache had to be fetched or decoded, and models went without their neighbors meanwhile (1,732 of 8,000).
Sending both the parity and the standby slices cost 4.0 model sizes between nodes.

## One rule

Each slice has a chain, an order of all nodes. It is stored raw on the first *targets* of its chain, and blended by the
first node that is warm. A record names the targets as a bit mask, so the placement is a pure function of three numbers.

- A late node needs no special case. Removing it from the targets moves its slices down their chains, and every other
  node keeps what it was already sent. The second trip sends only the difference, under the same attempt id.
- A takeover needs none either. The node that has to blend a slice whose copies are lost is the next in its chain, and
  so gets the new uploads' slices anyway.
- Each part is its own record in the segments, keyed by the attempt id with the part in its first byte, which was always
  0. The segment format did not change, a miss reads one slice with its own checksum, and fragments of 0.1.0 are simply
  the part with the number 0. Nothing is migrated.

The first idea for a late node was a fourth copy on every node. It costs about the same bytes (2.4 against 2.25 model
sizes), but changes every fragment, so the whole round would be sent again.

Chains step by f, half the ring. Neighboring indexes tend to share a rack, and with this stride the loss of *any* f
adjacent nodes leaves a copy of every slice. Losing nodes i and i + f still forces decoding from seven nodes up.

## Five nodes: three raw slices, or two and parity

`experiments/five_node_layout/parity_node.py` at commit 2098167 is the alternative. Five 4-core machines, 2,000 clients, one run each.

| | Three raw | Two raw and parity |
|---|---|---|
| Model sizes between nodes | 2.81 | 3.01 |
| float32 syncs/s, CPU ms | 222, 24.0 | 223, 22.6 |
| with one node running a quarter of the time | 125 | 129 |
| with two nodes killed | 152 | 125 |
| int8 syncs/s, CPU ms | 456, 11.5 | 538, 10.8 |
| int8 at 150/s: p99 ms | 373 | 238 |
| with a node paused for 4 s: p99 and maximum | 461, 1,224 | 441, 1,206 |

The spare reply was supposed to hide a slow or paused node. It did not, because that node also blends a slice. Parity led
in the healthy `int8` runs, but the host stole 9 to 16% from three machines during the raw runs and less afterwards, so
that difference is not established. Raw copies won with two nodes lost, send fewer bytes, and never decode, so they ship.

## Three nodes

Two raw slices of three would send 1.67 model sizes instead of 2. Full copies stay: one reply is spare, the coordinator
blends alone, and a single surviving node can still serve a stale read, as in 0.1.0.

## Readiness

A node is repaired once it has everything that its scan at start-up, or after finding corruption, found missing. What
it misses while it serves does not count, since such an upload was committed as durable without it. An upload is *lost*
when every node has answered and their parts do not suffice. It then leaves the backlog, is counted in the status, and
its client is not chosen as a neighbor until it uploads again. Otherwise promise 10 would block its neighbors forever.
