# The transport between nodes

## Problem

With rounds in one process, five 4-core machines served 197 to 214 float32 syncs/s, no more than release 0.1.0 with its
workers, at 60% of its CPU. The event loop was the limit: its thread was running or runnable in 83% of the samples of
`/proc/PID/syscall`. With `int8`, about half of the loop's samples were in TLS, socket calls and the frame parser.

## Options

Separate machines, closed loop, 1,000 or 2,000 clients, 8 to 10 s each. Machines differ by up to 2.5 times in a plain
Python loop and drift within minutes, so only figures in one block were measured side by side, once each.

| Transport | float32 syncs/s | CPU ms | int8 syncs/s | CPU ms |
|---|---|---|---|---|
| uvloop's TLS transport | 214, 197 | 25.7, 26.5 | 403, 367 | 14.4, 15.6 |
| `ssl` on one thread for each connection | 135, 146 | 41.0, 38.7 | 270, 246, 262 | 21.6, 22.9, 22.4 |
| | | | | |
| uvloop's TLS transport | 210 | 25.9 | 405 | 13.2 |
| `ssl` on non-blocking sockets, on the loop | 232 | 25.0 | 428 | 12.7 |
| | | | | |
| `ssl` on the loop | 201 | 28.0 | 455, 444 | 12.5, 12.1 |
| **A compiled loop on one thread for each connection** | 231 | 27.7 | 408, 478 | 14.1, 11.9 |

The two `int8` figures of the last block are with two rounds in progress and with one. In the closing burst (3,000
clients, fronts of 600/s, `int8`) the p99 was 389 and 335 ms on the loop, and 360 and 270 ms with the compiled loop, at 34
and 38 ms of CPU for each sync.

**Threads with Python's `ssl` were the plan, and lost by a third.** A write is one call, but a read returns after each
record of 16 KiB, and each return takes the GIL from the event loop. On these virtual machines a wake-up is very
expensive: `finish_task_switch` and the unlock after it were 32% of the node's samples. The prototype did not show this
because its loop had almost nothing to do.

**TLS on the loop without asyncio's transport** saves two copies of each byte and gained 6 to 10%. It is simple, and is
the commit "Run peer TLS directly on non-blocking sockets", 223e57b, where it runs as it is.

**The compiled loop** (`cluster/stream_kernel.py`) calls `SSL_read` and `SSL_write` from numba, without the GIL, until a
whole frame has arrived. The event loop queues buffers in a ring and signals their number through an eventfd, so sending
needs no Python on the thread at all. It uses the OpenSSL inside `cryptography`, whose AES-GCM has VAES code: encryption
fell from 9.6% of the node's samples to 4.1%.

## Wrong guess

I expected the compiled loop to double the throughput, since it halved the event loop's load (60% to 32% with float32). It
gained 15%. The next limit was just behind: the machines were 60 to 73% busy with the slowest one stolen from by its
host, and their tunnels cost 6 to 10 ms of CPU for each MB ([roofline.md](roofline.md)).

## Choice

The compiled loop, for the float32 throughput, the lower p99 in the burst, and the room that it leaves on the loop where
links are real. The costs are a tenth more CPU at low load, and one private attribute of pyOpenSSL, whose version is
therefore bounded. A C extension would have needed a compiler or a wheel for each platform.
