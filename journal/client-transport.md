# The client's connections

**Decision:** the client has its own HTTP/1.1 connection on llhttp and `ssl.SSLObject`, selects P-256, and races
endpoints until one asks for the body. Commit 0bfaa27 has the aiohttp version.

All figures are from a 32-core EPYC VM with a load average of 15 to 90, one run each. Compare only within a table.

## Problem

A sync with a new TLS connection cost the client 12 to 19 ms of CPU. aiohttp also repeated a DELETE by itself when a
pooled connection closed, so the retry logic could report "not applied" for a request that was, and it quoted a proxy URL
that it could not parse, password included.

## Wrong guess: the HTTP library is the cost

A client of ten lines on a blocking socket took 5.7 ms for a 4 KB exchange. The profile was all generic bignum
arithmetic. This machine's OpenSSL configuration lists P-384 first, and rustls takes the client's first group.

| Key exchange, OpenSSL 3.0 | Client's handshake, ms | Granian's whole 4 KB exchange, ms |
|---|---|---|
| P-384 | 4.6 | 2.4 |
| P-256 | 0.92 | |
| X25519 | 0.76 | 1.0 |

So a store's system settings decided a node's capacity. Python can select only one group. I took P-256 over X25519: it is
mandatory in TLS 1.3, allowed under FIPS, and as strong as the cluster's certificates. It applies only with
`ca_certificate`, so a public load balancer keeps the system's groups, post-quantum ones included. It does override an
administrator's preference for P-384, and the manual says so. A private load balancer may need P-384, which [proxies.md](proxies.md) handles. With stock OpenSSL it gains nothing and costs 0.15 ms.

Session tickets cannot help: rustls keeps 256 sessions, and a store returns after 15 minutes. AES-128 and AES-256 both ran at
2.0 GB/s. ChaCha20 ran at 2.9 GB/s in `openssl speed`, but Python cannot order the suites of TLS 1.3.

## Each change alone

CPU ms of `Transport.send` with a new TLS connection:

| | 4 KB | 210 KB | 800 KB |
|---|---|---|---|
| aiohttp, P-256 (load 15) | 4.9 | 7.9 | 10.2 |
| Own connection, P-256 (load 90) | 4.2 | 5.1 | 6.0 |
| A blocking socket, X25519: the floor (load 14) | 2.1 | 2.4 | 4.8 |

A whole `Client.sync`, with its state files, from `benchmarks/client_cost.py` with both versions running at once:

| TLS, new connection | 4 KB | 210 KB | 800 KB |
|---|---|---|---|
| 0bfaa27 | 9.0 | 9.9 | 14.0 |
| Now | 6.6 | 7.7 | 8.7 |

The profile is now flat apart from the handshake. Without TLS and with an open connection, the 4 KB sync got slower, 3.0 to
3.7 ms, probably from the race's task and the cached model. The import fell from 413 to 252 ms.

The first version left TLS to the event loop. uvloop's layer logged a traceback for thousands of aborted connections, as
it did under aiohttp, and asyncio's allocates 256 KiB for each. Driving `SSLObject` directly is 25 lines and decrypts in place.

## Racing instead of probing

A fifth of all new requests pick a paused node, so their failover time is the p99. Probing took 0.7 s. But until a node
sends `100 Continue` it has no work, so the request can simply be offered to the next node as well, after 0.15 s. A finished
TLS handshake shows that the process runs, and adds 0.3 s. Probes remain for requests that a node has taken.

`fedkin bench burst --tls --parameters 1000 --front-share 0 --fault ...`, five nodes and the generators on 11 shared cores:

| Fault | Syncs/s | p50, p99, maximum in ms |
|---|---|---|
| Kill | 100 | 28, 60, 98 |
| Pause | 100 | 66, 290, 387 |
| Pause | 200 | 69, 301, 682 |
| Network cut, without TLS, load 68 | 100 | 136, 1,190, 1,335 |
| Pause | 600 | 1,450, 4,599, 10,893: the cores were saturated |

A generator that is short of CPU sees every reply late, races, and gets later still. So the lateness of its own timers now
lengthens the delays. I did not measure that alone.

## The cached model

A 304 is useful only if the client still has the body, also in a new process. Memory would cost a simulator 10 GB, and a second
file doubled the state directory. A model's payload has the size of an upload, so it overwrites the acknowledged outbox in place,
unsynced, and is verified by its digest when read.

A retry names its digest, and a node that has the upload answers before the body. For a sync it answers `model_pending`
rather than the model: a blend would leave the request unaccepted for long, and the race would start the same blend elsewhere.

## The thresholds of release 0.5.0

The client id orders the endpoints, so clients spread evenly.

| Observation | Reaction |
|---|---|
| A failure, a refusal or a proxy's own error page | The next endpoint, or the one that the node names. After the last, backoff up to 1 s (rising to 4 s between 15 and 60 s), and at least `Retry-After`. |
| No answer for 0.15 s (0.45 s after a handshake) | Offer the request to further endpoints, in three steps: up to six, or three after a handshake. The first to answer gets the body. |
| Overload | Wait for the time that the node assigns, or else for `Retry-After`. |
| 0.3 s of silence after the body | Probe `/servingz`, and resend if only another node serves. A saved body is not sent again. |
| Probes succeed, but the request is unaccepted after 1.5 s | A new connection, for which a load balancer may pick another node. A read at a node's own URL waits, if there are other endpoints. |
| Nothing for 10 s plus the body's time (the longer of all of it at 32 KB/s, and 256 KiB at 6 KB/s) | The next endpoint. |

Delays grow with the response times. Behind one load balancer address, only the last rule detects a node that freezes after accepting a body,
so listing several endpoints is faster.

With `ca_certificate`, the key exchange uses P-256 to spare the nodes' CPU, and the system's groups if that fails.
