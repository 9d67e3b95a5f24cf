# Handovers of the GIL in a round and in the ledger

## The problem

In the [Vendor load](vendor-load.md), preparing a round of 21 uploads took 50 to 75 ms, although its selections need 3 ms of CPU time. The first guess was
the search among 40,000 clients. It was wrong: that takes about 0.2 ms. Such a round has about 15 federations. Each had its own compiled call, and an
allocation of zeros before it, and both release the GIL. On a busy node each release costs a wait of milliseconds.

The event loop had the same fault in five places, on every node.

| Place | Releases before | Change |
|---|---|---|
| Selection | 2 for each federation in a round | One call for all. Each request carries the addresses of its table |
| The checksum of a log entry | 1 for each entry: `zlib.crc32` releases above 5,120 bytes | Steps of 5,120 bytes |
| The running digest | 1 for each entry: `blake3` releases from 2,048 bytes on | Steps of 1,024 bytes |
| The history's rows of a checkpoint | About 30 each second, one for each NumPy call | They are converted in the checkpoint's thread |
| The search for due scans and ended pauses | About 7 for each progress record, above 500 federations | Lists |
| A step of an expiry scan | About 10 for each of its up to 64 federations | Two kernels that keep the GIL, in the same CPU time |

The counts are from reading the code. The history's came from a speed-up: converting the rows with NumPy takes less CPU time than objects do, but the objects had never released the GIL.

## Measurement

`python -m experiments.weighting.round_contention`: 15 federations with one upload each, beside threads that hold the GIL for 1 ms at a time, on three shared cores.
Both columns use the new code, which has no allocation of zeros.

| Busy threads | A call for each federation | One call |
|---|---|---|
| 0 | 2.2 ms | 1.7 ms |
| 1 | 7.5 ms | 2.8 ms |
| 3 | 10.9 ms | 3.4 ms |

The other changes were not measured by themselves. Beside one spinning thread, `blake3` hashed 169,000 inputs of 2,047 bytes a second, and 51,000 of 2,048.

## Costs and rejected options

A round now holds the tables of all its federations until its last selection ends, so two rounds that share a federation take turns for about 3 ms. Tables are taken in
one order, and each once, since a node that renews its runtimes can have two for one table in a round.

Keeping the GIL during the selection needs no new code, but 0.15 ms for each sync would be 3% of a coordinator's GIL at 200 syncs/s, in pieces of 3 ms. A typed list of tables
instead of addresses was not tried, since Numba compiles its methods at every start.
