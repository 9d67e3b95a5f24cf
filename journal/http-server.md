# The HTTP server

**Decision:** the node's own compiled I/O threads, with `httptools` for the heads and no web framework. Releases 0.1.0 and 0.2.0
embedded Granian, which the first sections explain. [The last three](#replacing-granian) say why it was replaced, and at what price.

## Problem

A store calls once in 15 minutes, so every sync pays for a TCP and a TLS handshake and moves 800 KB each way. A front
of 600 syncs per second is 120 on each of five nodes. A node has one event loop, which also runs the neighbor search
and the peer traffic. So two numbers matter: CPU per exchange, and the part of it that falls on the loop's thread.

## Measurement

`python experiments/http_servers/compare.py`: a handler that only reads 800 KB and answers 806 KB, 16 connections from
8 processes, P-256 certificate, loopback. Median of three runs on an otherwise idle 32-core EPYC VM. A row's three runs
differ by 10 to 25% (uvicorn by more), so smaller differences mean nothing.

| Server | Plain keep-alive, ms | on the loop | TLS, new connection, ms | on the loop | TLS exchanges/s |
|---|---|---|---|---|---|
| aiohttp 3.14, uvloop | 0.66 | 0.66 | 5.78 | 5.78 | 180 |
| aiohttp on aiofastnet | **0.61** | 0.61 | 5.10 | 5.10 | 200 |
| uvicorn, httptools | 0.77 | 0.77 | 5.89 | 5.89 | 177 |
| Granian 3.0, FastAPI | 1.17 | 0.52 | 3.78 | 0.74 | 313 |
| Granian, Starlette | 1.12 | 0.43 | 3.81 | 0.67 | 310 |
| Granian, bare ASGI | 1.04 | 0.34 | 3.77 | 0.56 | 302 |
| Granian, RSGI, body as a stream | 0.96 | 0.33 | 3.68 | 0.47 | 313 |
| Granian, RSGI, body in one call | 0.81 | **0.21** | **3.06** | **0.23** | 375 |

Each of these changes one thing in the last row:

| Change | Plain, ms | on the loop | TLS, ms | on the loop | TLS exchanges/s | Kept |
|---|---|---|---|---|---|---|
| Wait until the response has left the process | 0.80 | 0.21 | 3.24 | 0.31 | 367 | yes, for [admission](admission.md) |
| Connection buffer of 256 KiB instead of 408 | 0.90 | 0.24 | 3.06 | 0.22 | 372 | yes: a tighter bound at no measurable cost |
| AES-128 instead of AES-256 | | | 2.88 | 0.23 | 401 | no: 2.81 to 3.56 against 2.63 to 3.20 |
| 2 I/O threads | 0.96 | 0.23 | 3.70 | 0.31 | 548 | with TLS, on 3 or 4 cores |
| 4 I/O threads | 1.15 | 0.27 | 3.85 | 0.40 | 733 | with TLS, from 7 cores |

## Why Granian

- With TLS on the loop, 120 syncs per second would take 60 to 70% of it before any work is done. That rules out
  aiohttp and uvicorn, although aiohttp is 0.15 ms cheaper on the plain benchmark. Two servers, one for each case,
  would win that much and mean that the benchmark no longer measures what users run.
- ASGI hands the body to Python chunk by chunk, and each chunk is a switch between threads. RSGI can collect the body
  in Rust, which alone saves 0.6 ms in total and half of the loop's share under TLS. The plan had been FastAPI; it costs
  three times the loop time, and its OpenAPI generator does not know msgspec types. A route table now drives both
  dispatch and OpenAPI.
- More threads cost 0.6 to 0.8 ms of CPU per exchange at saturation but raise the ceiling, which one thread puts below
  the 400 per second that a front of ten times Fenlow gives each of 15 nodes. Without TLS one thread is enough.

The floor under TLS is about 1.5 ms: 0.6 for the copies through the kernel, as in the plain case, 0.75 for AES-GCM on
1.6 MB at the 2.2 GB/s that `openssl speed` gave here, and the handshake. We are at twice that. Granian has no option
for kernel TLS, and it accepts a response only as `bytes`, which costs two copies of the model.

## What Granian's source showed

| Assumption | Fact in 3.0.0 | Consequence |
|---|---|---|
| `runtime_threads` sets the I/O threads | The embedded server ignores it and runs one. The first version here set it to 2, without effect | Several embedded servers accept from one socket |
| A second process cannot take the port | It binds with `SO_REUSEPORT`, so two nodes would silently share the traffic | The node creates the socket |
| A client that stops reading is dropped | There is no write timeout and no way to abort a blocked write | `TCP_USER_TIMEOUT` on that socket |
| `backpressure` bounds the requests | It counts only those not yet handed to Python | Admission is in the application |
| An early error reaches the client | An unread body is dropped with the request, and closing a socket with unread data resets it | The node answers first, then reads and discards up to 128 MiB |
| A disconnect cancels the handler | It does not | No shielding is needed for "applied even if the client disconnects"; a test holds this |
| Stopping is bounded | It waits for every open request | The node refuses unfinished bodies after 15 s and waits at most 20 s |

A client that closes its socket right after its last `send` had 20 of 20 uploads applied without TLS, and 20 of 20
with TLS and `Expect: 100-continue`, as the client library sends. With TLS and no read at all it was 2 of 20. The
likely cause is that the session tickets are then unread, so the client's kernel resets the connection and drops the
unsent part of the body.

A small request is lost in another way. If its head, its body and the TLS close arrive in hyper's first read of 8 KB, hyper sees the end of the stream before it
has polled the request's future, and Granian calls Python only from that future. With a paused node, 0 of 3 uploads of 180 to 4,948 bytes were applied, and 3 of 3 from
8,148 bytes on, or without TLS. `keep_alive=False`, `pipeline_flush`, the smallest buffer and `HTTPModes.auto` changed nothing. The fix is `.half_close(true)` in
Granian's `conn_builder_h1`, which no release exposes. A TLS relay in front would copy every model once more, and one for tiny models alone would take all tests off the
path that real models use. So 0.2.0 has this fault.

Passing the socket overrides a private method, and Granian calls its embedded server experimental. The dependency was
therefore limited to one minor version.

## Would a server of our own be cheaper?

Granian cannot limit or pause its accept loop, which [admission.md](admission.md) needs. So I measured three minimal servers on
Python's `ssl`, with no HTTP parser, against it. CPU ms per exchange with a new connection, X25519 and `100 Continue`, in total
and on the event loop; on a busy machine (`experiments/http_servers/minimal_servers.py`):

| Server | 4 KB | 210 KB | 800 KB | Totals of a second run |
|---|---|---|---|---|
| Granian, 2 threads | 1.02, 0.16 | 1.32, 0.18 | 3.17, 0.44 | 0.73, 1.21, 2.07 |
| `SSLObject` on the loop | 0.94, 0.94 | 1.43, 1.43 | 3.21, 3.21 | 0.55, 1.62, 3.88 |
| aiofastnet on the loop | 1.02, 1.02 | 1.61, 1.61 | 3.19, 3.19 | 1.00, 1.12, 2.32 |
| Blocking sockets on threads | 1.56, 0.08 | 2.02, 0.09 | 5.24, 0.21 | 0.66, 0.81, 1.92 |

A sync already takes over 2 ms of the loop, which rules out the middle two. I rejected threads on the first run; the second
contradicts it, so that question is open. Both had an idle loop, whereas a real thread waits for the GIL after each 16 KB
record. Threads with our own `accept` would give a hard limit on connections. Granian stayed for 0.2.0. In a real node its threads took about 0.5, 1.0 and
2.7 ms per sync at these sizes, against 0.8 ms for AES-GCM alone at 800 KB. Granian takes a response only as one `bytes`, so the join
of header and payload stays; it was 0.2% of the samples at 4 KB. The largest gain was the client's key exchange group
([client-transport.md](client-transport.md)).

## Replacing Granian

The lost small upload breaks promise 3, and no setting cures it. Three more mechanisms existed only because the node did not own
`accept`: swapping Granian's descriptors to decline handshakes, scanning the descriptor table to limit connections, and reading bodies to discard them.

| Option | Result |
|---|---|
| Granian with `half_close` | Needs a fork and a Rust build, and keeps the three mechanisms |
| `ssl` on the loop, or on threads | Above: all of TLS on the loop, or the GIL after each record |
| Threads in numba that call epoll and OpenSSL | Chosen. The [peer transport](peer-transport.md) already had the bindings |

A thread accepts, does TLS, finds the end of a head, and moves bodies between sockets and Python's buffers. It parses nothing:
llhttp does, through `httptools`. The loop sends it two commands for an upload, and gets three reports.

f626070 is the last commit with Granian, and f7586c6 differs only in the server. One node, `int8`, 200,000 parameters, a new TLS connection
for each sync, alternating on seven cores of a busy AMD EPYC machine:
`fedkin bench burst --nodes 1 --tls --encoding int8 --clients 1000 --syncs 3000 --concurrency 48`

| Three runs each | CPU ms per sync | Syncs/s | p99, ms |
|---|---|---|---|
| Granian | 3.98, 4.00, 4.00 | 430, 427, 441 | 181, 193, 208 |
| Own threads | 4.40, 3.94, 3.88 | 437, 472, 482 | 192, 175, 191 |

`experiments/http_servers/node_cost.py` runs both commits in turns of one second, with 210 KB. Medians of ten turns, for each sync:

| | CPU ms | On the loop | GIL held off the loop, ms | GIL hand-overs |
|---|---|---|---|---|
| Granian, whole sync | 3.70 | 0.84 | 0.85 | 8.4 |
| Own threads, whole sync | 4.06 | 0.90 | 0.87 | 7.3 |
| Granian, HTTP alone | 1.23 | 0.42 | 0.057 | 2.5 |
| Own threads, HTTP alone | 1.33 | 0.36 | 0.002 | 0.02 |

So it is no cheaper: CPU time is between 3% less and 11% more. The HTTP layer alone takes 13% less of the loop and no longer contends
for the GIL, which does not show in a whole sync. The reasons to keep it are the promise and the control of `accept`.

**The price in code.** That commit added 619 lines to `server/http` and removed 527. After the fixes below, 325 lines handle raw pointers, and
the project answers for their faults. They need Linux. A node has no HTTP/2, as before.

## What a review found

I read the code again and ran clients against it. Each fault below was in f7586c6.

| Fault | Evidence | Fix |
|---|---|---|
| Overload collapsed | 43% of the peak at twice the capacity | [Decline by the wait for a handshake](admission.md#the-queue-before-admission) |
| One command for each event, although an accepted upload needs two | From reading. Alone, the fix gave 64% in that benchmark | Take all waiting commands |
| numpy asks for huge pages, so a head of one byte occupied its row of 64 KiB | 8,000 such connections added 566 MB for good | `MADV_NOHUGEPAGE`: 99 MB. Full heads still reach the bound of 512 MiB |
| `accept` spun without a free descriptor | A whole core | Wait for the next scan: 2% |
| A repeated header hid the earlier one, `gzip, chunked` was taken for `chunked`, HTTP/1.0 got `100 Continue` | Raw requests | RFC 9110 and 9112. Joining repeated headers is quadratic, so a head has at most 200 lines |
| A failed TLS session with a full send buffer, or a task that failed outside its handler, kept its connection forever | From reading, not reproduced | Clear the stale flag; always send a last command |

No fault showed in these checks:

- curl, requests and httpx, directly and through nginx 1.22 and HAProxy 2.6, each in two modes: chunked bodies, `Expect`, HEAD, HTTP/1.0,
  TLS 1.2, and 401 and 413 before the body's end. Chromium kept its connections, and went on after their timeout.
- 100,000 TLS connections that ended in ten ways, with and without a reset. From 20,000 on, resident memory went from 272.6 to 272.8 MB, with 40 descriptors throughout.
- `tests/http/test_mutated_requests.py`: generated streams in any pieces with changed bytes, and 16 clients that compete for four connection indexes.

Two deviations from RFC 9112 remain. A request without `Host` is served, as in 0.2.0, since no route depends on it and some health checks omit it.
An unknown transfer coding gets 400 instead of 501, because clients retry a 5xx.

## The size of an upload's path

The aim was two thirds of 0.2.0. I traced which modules run for a sync on five nodes, and counted those of `server`, `storage`, the placement and the peer
transport, with their compiled kernels and without `node.py`. A constant is a module's numeric setting.

| | Lines | Constants | Of which in `server/http` |
|---|---|---|---|
| 2098167 | 5,002 | 103 | 1,297, 35 |
| a1a729d | 5,944 | 61 | 1,516, 15 |

The constants meet it, and the lines rose by a fifth: the path now contains what Granian, pyeclib and Python's dictionaries did outside the count.
Owning `accept` also made the minimum charge of a request needless. I found nothing else to remove. Declining by the count of refusals stays for nodes whose I/O threads have
cores to spare, which the present overload benchmark hardly exercises.
