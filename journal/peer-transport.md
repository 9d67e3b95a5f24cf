# The transport between nodes

Nodes talk through blocking *channels* (`cluster/network/channel.py`). A numba loop calls the public C API of the system's libssl, and
moves all buffers of a request and its reply with one release of the GIL. The first part of this entry explains that choice. The last
part has the measurements of release 0.2.0, which established that the bytes must move without the GIL.

## Problem

Release 0.2.0 took the `SSL` pointer from a private attribute of pyOpenSSL, and function addresses from the private binding of
`cryptography`. The version bound that this needed would have held back security updates. It never renewed a key, although RFC 8446
allows AES-GCM 2^24.5 records, or 389 GB, which a busy link sends in hours. And rounds as arrays are few large frames on worker
threads, so `ssl`, which had lost on many small frames, deserved another measurement.

## Which code calls TLS

`experiments/peer_tls/compare.py`: two processes on loopback, each with a thread that holds the GIL 60% of the time, and all links
sending at the same instants. Medians of three alternating runs on an AMD EPYC virtual machine that other work kept 50 to 85% busy,
with Python 3.11 and OpenSSL 3.0.19. CPU is the sum of both ends, and each cell is CPU ms/MB and the median latency in ms.

| Request, reply, links | `ssl` on a socket | `ssl` on memory buffers | C module | **numba** |
|---|---|---|---|---|
| 1 x 14 KB, short, 4 | 45.1, 0.8 | 60.8, 1.4 | 61.2, 0.8 | 54.0, 1.2 |
| 1 x 14 KB, short, 14 | 36.8, 5.0 | 76.4, 9.8 | 42.2, 5.1 | 41.1, 4.5 |
| 1 x 14 KB, same, 4 | 28.6, 0.8 | 35.0, 4.5 | 35.2, 3.9 | 33.4, 1.8 |
| 1 x 14 KB, same, 14 | 45.5, 12.5 | 70.9, 22.8 | 50.7, 12.6 | 46.2, 12.2 |
| 32 x 14 KB, short, 4 | 7.5, 16.6 | 8.4, 21.0 | 4.7, 5.3 | 4.6, 5.1 |
| 32 x 14 KB, short, 14 | 19.6, 164 | 13.5, 122 | 4.8, 7.2 | 4.5, 5.7 |
| 32 x 14 KB, same, 4 | 4.4, 16.7 | 4.4, 19.6 | 2.9, 5.4 | 2.8, 5.3 |
| 32 x 14 KB, same, 14 | 4.9, 50.6 | 5.3, 64.8 | 2.9, 6.5 | 2.8, 5.3 |
| 8 x 42 KB, short, 4 | 6.5, 9.9 | 7.5, 13.7 | 4.0, 3.7 | 3.7, 1.1 |
| 8 x 42 KB, short, 14 | 9.1, 40.2 | 9.5, 41.1 | 3.4, 4.0 | 3.2, 4.4 |
| 8 x 42 KB, same, 4 | 4.1, 6.8 | 4.1, 10.5 | 2.5, 1.6 | 2.6, 3.6 |
| 8 x 42 KB, same, 14 | 7.4, 44.2 | 7.6, 47.2 | 3.0, 5.0 | 2.9, 4.5 |
| 4 x 208 KB, short, 4 | 4.8, 15.3 | 4.8, 16.3 | 2.5, 1.6 | 2.6, 4.3 |
| 4 x 208 KB, short, 14 | 8.4, 87.2 | 8.8, 101 | 2.7, 4.7 | 2.7, 4.6 |
| 4 x 208 KB, same, 4 | 3.5, 11.7 | 4.1, 26.3 | 2.2, 4.6 | 2.2, 5.0 |
| 4 x 208 KB, same, 14 | 6.5, 85.8 | 6.4, 104 | 2.2, 5.1 | 2.2, 5.2 |
| 1 x 800 KB, short, 4 | 4.4, 12.5 | 4.8, 16.4 | 2.5, 1.7 | 2.5, 1.7 |
| 1 x 800 KB, short, 14 | 8.6, 86.3 | 8.4, 92.4 | 2.7, 4.8 | 2.7, 4.7 |
| 1 x 800 KB, same, 4 | 4.0, 20.1 | 3.9, 21.0 | 2.3, 4.9 | 2.2, 5.0 |
| 1 x 800 KB, same, 14 | 4.8, 85.3 | 4.0, 64.3 | 1.9, 6.0 | 1.8, 5.8 |
| 32 x 800 KB, short, 4 | 3.8, 419 | 3.9, 496 | 1.8, 40.5 | 1.9, 37.0 |
| 32 x 800 KB, short, 14 | 7.4, 2,456 | 7.6, 2,849 | 1.9, 41.7 | 1.9, 41.1 |
| 32 x 800 KB, same, 4 | 4.7, 648 | 4.9, 796 | 2.0, 60.6 | 1.9, 58.9 |
| 32 x 800 KB, same, 14 | 6.6, 2,866 | 7.0, 3,320 | 1.9, 78.6 | 1.9, 78.6 |

- **`ssl` is as good only for a frame of one record,** where wake-ups are the whole cost. Otherwise it costs 1.6 to 4.3 times the CPU,
  and with 14 links it takes 9 to 60 times as long, because each 16 KiB waits for the GIL.
- **System calls were not its problem.** Memory buffers cut them from 188 to 9 for each MB, and gained nothing.
- **C and numba are equal,** since both spend their time in libssl and the kernel. C needs a compiler, or a wheel for each platform
  and a second distribution, so that the client stays pure Python. A node already needs numba.

So numba won on installation. `ctypes` loads `libssl.so.3`, `.4` or `.1.1` by name, which yields the copy that `ssl` has loaded. The
tests pass with pyenv's Python 3.11 on OpenSSL 3.0, and from a wheel with conda-forge's Python 3.13 on OpenSSL 3.6. uv's Python links
its own OpenSSL statically, so the system's is loaded beside it. That Python was not available to test, but the tests pass with
OpenSSL 1.1.1 and with 4.0 loaded beside the 3.0 of `ssl`.
`ctypes` alone would release the GIL once for each buffer.

## Buffers

The C module with each buffer alone, 4 links, a short reply, medians of five runs. Loopback makes system calls cheap, so the choice
follows their count: on separate virtual machines each call and each packet costs far more.

| Buffers | 4 x 208 KB: CPU ms/MB | Calls/MB | 32 x 14 KB: CPU ms/MB | Calls/MB |
|---|---|---|---|---|
| None | 3.14 | 191 | 4.27 | 221 |
| 256 KiB for writes | 2.82 | 134 | 4.01 | 154 |
| 256 KiB for reads | 3.17 | 82 | 4.32 | 111 |
| 64 KiB for both | 3.07 | 35 | 3.82 | 36 |
| **256 KiB for both** | 2.79 | 12 | 3.65 | 14 |
| 1 MiB for both | 2.84 | 7 | 3.98 | 10 |
| 256 KiB for writes, and the record layer's read-ahead | 3.03 | 17 | 3.43 | 16 |
| The product, which adds a buffer of one record above TLS | 2.72 | 13 | 3.45 | 14 |
| The product without TLS, which is the floor | 1.63 | 14 | 2.46 | 15 |

Differences below 0.3 are noise. The write buffer also replaces `TCP_CORK` and its two calls. The buffer above TLS puts 5,000
extents of 100 bytes into 31 records. A chain of BIO filters has one interface with and without TLS, and does the handshake in its
first call, so there is no code for either.

## Cipher

4 x 208 KB on 4 links, CPU ms/MB, medians of seven runs. In brackets is `openssl speed` on 16 KiB, in GB/s.

| | No TLS | AES-128-GCM | AES-256-GCM | ChaCha20 | The product |
|---|---|---|---|---|---|
| OpenSSL 3.0.19 | 1.45 | 2.72 (1.8 to 2.4) | 2.75 (1.9) | 2.46 (3.0) | 2.42 |
| OpenSSL 3.6.5 | 1.35 | 1.67 (8.9) | 1.77 (7.4) | 2.21 (3.0) | 1.69 |

I had assumed that AES-128-GCM always wins, and the first version preferred it. OpenSSL 3.0 has no VAES code, and there ChaCha20
saves 0.2 to 0.3 ms/MB on this CPU. A node now times both for about 1 ms at its start, and prefers the faster one.

**This is the price of the public API.** The OpenSSL inside `cryptography` has VAES. On Debian 12's OpenSSL 3.0, TLS costs 1.0 ms/MB
instead of the 0.3 of a current one. A newer distribution or conda's Python gets it back. This kernel has no TLS module, so kernel TLS
was not measured.

## Key renewal

Each end counts what it sends, with every transfer's last record as a full one, and sends a KeyUpdate after 16 GiB. That is at most
2^21 records, a tenth of the limit. It does not request the other end's update, so a reader never has to write.

## Calls and heartbeats

An `SSL` object cannot be read and written by two threads at once, which is why 0.2.0 had a ring, an eventfd and a poll loop. Calls
between event loops now use one channel for each direction, with a plain queue, and all three are gone. A pool with one channel for
each call in progress would need no call ids either. I did not build it: a call that lasts minutes would hold a thread, and a call with
a timeout of 1 s could start with a handshake.

A heartbeat was a call: a task, a future and about eight wake-ups for each peer, ten times a second. Now one timer writes the status to
every peer's channel and reads what has arrived from each, without blocking and without releasing the GIL. Nothing waits on these
sockets, so a heartbeat wakes nobody. `experiments/peer_tls/idle_cpu.py`, 15 idle nodes with TLS, alternating, for each node:

| | 2098167: CPU ms/s | Wake-ups/s | Now: CPU ms/s | Wake-ups/s |
|---|---|---|---|---|
| Only `Peers` | 143, 136, 138 | 1,150 | 11.3, 10.5, 10.2 | 10 |
| A whole node, without etcd | 191, 187 | 1,430 | 58, 63 | 550 |

Silence is still counted in local ticks, and each tick reads first, so a stalled node marks no peer dead. Five cuts of each kind, with
blackhole routes in a network namespace, were detected after these times:

| Lost packets | 2098167 | Now |
|---|---|---|
| Both directions | 0.50 to 0.57 s | 0.41 to 0.59 s |
| One direction, at the node that no longer receives | 0.52 to 0.58 s | 0.41 to 0.50 s |
| One direction, at the node that still receives | 0.52 to 0.57 s | 0.79 to 0.86 s |

The last row is worse: pushed heartbeats go on arriving until the sender's TCP has missed its acknowledgements for one retransmission
timeout. Sending only after the last one is acknowledged would close that gap, but would again declare a peer dead whenever a full link
delays a round trip by 0.5 s. That is the more common event, so I kept the push.

The same timer replaces every closed link, and catches every exception. In 0.2.0 each peer had its own loop, which caught only network
errors, so one failed thread start ended it for good.

## Release 0.2.0

### Problem

With rounds in one process, five 4-core machines served 197 to 214 float32 syncs/s, no more than release 0.1.0 with its
workers, at 60% of its CPU. The event loop was the limit: its thread was running or runnable in 83% of the samples of
`/proc/PID/syscall`. With `int8`, about half of the loop's samples were in TLS, socket calls and the frame parser.

### Options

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

**The compiled loop** (`cluster/stream_kernel.py` of 2098167) calls `SSL_read` and `SSL_write` from numba, without the GIL, until a
whole frame has arrived. The event loop queues buffers in a ring and signals their number through an eventfd, so sending
needs no Python on the thread at all. It uses the OpenSSL inside `cryptography`, whose AES-GCM has VAES code: encryption
fell from 9.6% of the node's samples to 4.1%.

### Wrong guess

I expected the compiled loop to double the throughput, since it halved the event loop's load (60% to 32% with float32). It
gained 15%. The next limit was just behind: the machines were 60 to 73% busy with the slowest one stolen from by its
host, and their tunnels cost 6 to 10 ms of CPU for each MB ([roofline.md](roofline.md)).

### Choice

The compiled loop, for the float32 throughput, the lower p99 in the burst, and the room that it left on the loop. It runs at 2098167.
