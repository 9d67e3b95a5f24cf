# The client's outbox and state

## Problem

An upload's identity is its sequence, so the client must never give two payloads the same one, and must be able to
repeat the same bytes after a crash. It must also remember the highest version that it has returned. The budget is
5 ms of CPU per sync, and simulations need thousands of clients in one process.

## Rules, and the cases behind them

- **One pending upload at most, and it stays exactly as long as its outcome is unknown.** A queue would send old
  parameters that the next upload displaces anyway.
- **A refused upload is dropped, and its sequence is skipped.** Keeping it for the next call looks kinder, but the
  caller was told that it will never be applied.
- **Unknown is sticky.** The request carries one flag, which any attempt can set and none can clear. A pending
  upload found on disk starts with it set, since the killed process may have sent it.
- **Every new `Client` reads its status before its first upload.** The first plan was to read it only without
  state and to rely on conflicts otherwise. That fails silently for a restored backup: if the repeated sequence was
  a gap, or has the same bytes, the node acknowledges it as an old upload and the model ignores it. The read also
  comes before a pending upload is sent, so that one cluster's outbox does not reach another.
- **The directory is locked per call, and read again each time.** A lock for the client's lifetime needs a file
  descriptor per client, against a usual limit of 1,024, and makes a notebook cell that creates a second `Client`
  fail. With a lock per call two processes on one directory simply take turns.
- **Another cluster is recognized by contradiction**: a lower version or sequence, other tensors, or another digest
  for the same version. Tokens, endpoints and CAs all change legitimately, so none of them names a cluster. A foreign
  cluster that is further ahead with the same tensors goes unnoticed, which breaks no promise.

## Cost

The first version took 7.4 ms per sync. Each step by itself, median of 150 on a machine shared with other work:

| Step | Option | CPU, ms | Wall, ms |
|---|---|---|---|
| Outbox, 800 KB | SQLite, opened per call | 10.9 | 15.9 |
| | Write, sync, rename, sync the directory | 2.1 | 4.7 |
| | **Overwrite in place, `fdatasync`** | 0.7 | 1.9 |
| State, twice per sync | Write, sync, rename, sync the directory | 1.4 | 2.9 |
| | **Two checksummed files in turn, in place** | 0.3 | 0.6 |
| Lock | `filelock` 4.7 | 1.04 | 1.05 |
| | **`flock`** | 0.03 | 0.03 |

Overwriting the outbox is safe because no state refers to it until it is synced. A torn state file leaves the
other one, which is the state before a write that nobody has acted on yet.

On an idle machine the state files and the lock together took a sync from 7.4 ms (6.7 to 7.6) to 4.4 ms (4.4 to
6.3), in three alternating runs of `benchmarks/client_cost.py`. Those runs also include filling the response buffer
as chunks arrive. I expected that to remove a third of the 600 page faults per sync; it left about 590.

TLS stays over the budget: 5.8 ms on an open connection and 11.7 ms on a new one. The largest item in the profile is
OpenSSL 3.0's handshake. A store pays it once in 15 minutes, after seconds of training, so I left it.

## Import time

`from fedkin import Client` took 1,650 ms on the shared machine. I suspected aiohttp, but a native profile put about
a second into `ml_dtypes` 0.7.0 registering ufunc promoters; 0.6.0 takes 30 ms. That release is excluded, which also
starts every node sooner. What remains is NumPy and aiohttp, which loads the system's CAs twice at import.
`import fedkin` defers both until a client is first named.
