# The roofline of five 4-core machines

## Problem

A throughput figure says little without the limit that the machines set. The test machines are virtual (AMD EPYC with AVX-512,
4 cores, 16 GiB), and their traffic passes through a tunnel that runs on their own cores.

## Method

`benchmarks/roofline.py` ran once on all five at the same time, with no node running.

- Links: every machine sends 800 KB buffers to every other one for 6 s, with one thread for each direction of each connection.
- Disk: direct writes to a preallocated file, each followed by `fdatasync`, one at a time, for 2 s.
- Memory: NumPy's maximum of 512 MiB for each thread. Handshakes: both sides in memory, so without any network.

## Results

Each range covers the five machines. Other machines of the same kind, or other hours, differ by up to a factor of two.

| Resource | Figure |
|---|---|
| All to all, TCP | 243 to 420 MB/s sent by a machine (mean 335), and as much received |
| All to all, TLS | 229 to 388 MB/s (mean 313); slowest pair 50 MB/s |
| The same with 4 connections for each peer | 315 to 387 MB/s (mean 350); slowest pair 61 MB/s |
| CPU for 1 MB sent and 1 MB received, TCP | 0.5 to 0.9 ms in the process; 4.1 to 7.7 ms on the machine |
| The same with TLS | 2.1 to 2.9 ms in the process; 6.0 to 9.8 ms on the machine (mean 7.9) |
| Synced write to the root disk: 4 KiB, 512 KiB, 8 MiB | 0.26 to 0.35 ms, 0.39 to 0.62 ms, 1.5 to 4.0 GB/s |
| Synced write to the second disk | 1.2 to 1.5 ms, 1.3 to 1.9 ms, 1.4 to 2.5 GB/s |
| Memory reads: one thread, four | 12 to 24 GB/s, 27 to 92 GB/s |
| TLS 1.3 handshake with OpenSSL 3.0, which these machines configure to prefer P-384 | 2.2 to 3.9 ms for the server, 2.6 to 4.6 ms for the client |
| BLAKE3 of 800 KB | 0.12 to 0.17 ms |

## The limits of a sync

A sync with `p` model sizes between nodes makes the five machines send `p + 1` models in all, the last one to the client.
The links' limit is then 5 x 313 MB/s over those bytes. The slowest machine's 229 MB/s give the lower figure, if all must send equally.

| Design | MB sent | Links allow, syncs/s | The machines' CPU for those bytes |
|---|---|---|---|
| 0bfaa27, float32, p = 4.0 | 4.0 | 286 to 391 | 32 ms |
| float32, p = 3.0 | 3.2 | 358 to 489 | 25 ms |
| float32, p = 2.8 | 3.0 | 377 to 515 | 24 ms |
| int8 (206 KB), p = 2.8 | 0.78 | 1,460 to 2,000 | 6 ms |

- The links are also CPU. At their limit they take about 2.4 of a machine's 4 cores, of which only a third shows in the
  process. So a node's own CPU time understates its cost, and any other work lowers what the links deliver.
- The other floors of a float32 sync are small: reading 33 inputs takes 1.1 to 2.2 ms, hashing the upload and the model 0.3 ms,
  and writing 2.4 MB over five disks allows over 2,900 syncs/s.
- With int8 a P-384 handshake would cost half as much as all of a sync's bytes.

As a check, 0bfaa27 served 201 and 200 syncs/s on these machines (1,000 clients, 240 syncs in progress, a handshake for each), for
43 and 44 ms of CPU. Its machines were 68 to 87% busy and sent 146 to 190 MB/s each, about half of what the links allow alone.

## A wrong guess

The generator seemed to cost 15 ms for each int8 sync, and a profile put a quarter of that in the encoding. Building the payloads
from 8-bit pools removed that from the profile, but the figure did not move. The cost depends far more on how often a process
sleeps: at the same 410 to 450 syncs/s it was 15 ms with 21 processes, 10 ms with 6 and 7 ms with 3. A wake-up on these virtual
machines is expensive, so CPU per sync must be compared at equal load, for the nodes too.
