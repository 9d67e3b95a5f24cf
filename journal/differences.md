# Differences and resumed transfers on slow links

At 1 Mbit/s and 60 ms, a store's sync took 4.2 s, of which the cluster took about 20 ms. It moved 460 KB and made five round trips.
With a reset after 75% of each upload, it never finished.

## Result

`benchmarks/link.py --uniform-weights`, three syncs each, with 33 inputs. "Before" is the earlier client on the same nodes.

| Model | Nodes | Before | Now | Bytes, of before |
|---|---|---|---|---|
| Agent, `int8` | 5 | 4.25-4.27 s | 1.51-1.65 s | 32-36% |
| Agent, `int8` | 15 | | 1.58-1.68 s | 32-36% |
| PyTorch, `int8` | 3 | 3.87-4.00 s | 1.92-2.00 s | 48-50% |
| PyTorch, `float32` | 3 | 13.7 s | 9.6 s | 70% |

A sync opens one connection instead of three. By arithmetic, the agent's fewer bytes explain 2.5 to 2.6 s, and the two round trips 0.12 s.
Its first sync, with the download of version 0, still takes 11.6 s.

## The base

`python -m experiments.link.bases`, in percent of the payload, up / down. Each fleet has 34 clients. The agent's models have a median of 23 inputs
(rounds 5 and 6), and PyTorch's 33 (rounds 11 and 12).

| Model | Zstandard alone | From the last model | From stored uploads |
|---|---|---|---|
| Agent, `int8` | 73 | **27 / 48** | 49 / 59 |
| PyTorch, `int8` | 90 | **62 / 37** | 59 / 62 |
| PyTorch, `float32` | 92 | **74 / 66** | 73 / 74 |

Stored uploads (the previous one for an upload, the new one for its model) need no blend, but leave 54% of the agent's bytes against 38%. The goal was 45%,
so that design was compared offline only. Keeping each served model in memory instead would take 550 MB on each of five nodes for 12,000 clients, and would miss
after a failover. So the node blends the base again, before it sends `100 Continue`. Encoding and decoding take about 3 ms for the agent.

- The download was expected at 39 to 43%, from models with 6 to 11 inputs. It was 60% in rounds 3 and 4, and 50% and 47% in rounds 5 and 6.
- A Huffman table for each 8 KiB, with few matches, gains 3 points on PyTorch's `int8` download over Zstandard's level 1, and loses 1 on the agent's upload.
- A node declines above a queue delay of 0.25 s, or 8 MiB of bases a second. These limits are estimates: the throughput with differences is not measured.

## Round trips

Dropping `Expect` would save a round trip, but a paused node would leave the outcome unknown. So the client sends 0.15 s of its body early, and never the last byte.
A new process whose state has a valid stamp skips the status request, as a running client does. Both apply only on a slow link.

The extra connections came from timers that assumed a fast link: the probe after 0.3 s of silence fired while buffers still held the body. It now waits for the body's expected transit.

## Resumption

The IETF's draft creates an upload resource for each upload, which every plain sync would pay for. Here the URL already names the upload, so a node keeps
a body only once it is interrupted, and the client compares the digest of that prefix. `Upload-Offset`, and a query that ends the old request, come from the draft.
