# An independent check of the promises

The fault suite and the server were written from the same description, at the same time. This check starts again
from the documents: list what they promise, find what the suite's checker cannot see, and record that with a second
recorder that shares no code with fedkin.

## The promises, and what checks each

"Suite" is `src/fedkin/testing/faults/checker.py`. "Second" is `experiments/promise_check/check.py`. The numbers are
those of [docs/promises.md](../docs/promises.md).

| Promise | What the suite's checker misses | What the second checker adds |
|---|---|---|
| 1. An acknowledgement has a round id and follows the disk syncs | It tests the sync only if the faults include a real power loss. Any positive round id passes | Round ids follow real time, across clients |
| 2. Acknowledged uploads survive any f nodes | It reads back only what is retained, so with a retention of 60 s most uploads from the time of a fault are never read | A retention of 24 h: every upload of the run is read after the faults, and again after f nodes are destroyed |
| 2. Retention; a full disk deletes nothing | | Nothing |
| 3. One round id for each upload; other bytes conflict; an old retry displaces nothing | | The same checks, written again |
| 3. An upload is applied although the client disconnects | Its clients disconnect at a random time, so either result is legal | The whole body is sent, the connection is closed, and the upload must exist 5 s later |
| 4. Versions never go back; a version names one digest and lineage | It compares one client's responses only | The floor includes what other clients' lineages showed |
| 5. The lineage reproduces the model | It compares one projection, and uses the server's digest function | Every element of a quarter of the models, with digests from the `blake3` package |
| 5. Inputs were committed before they were served | It requires only that they were sent | Every listed input is downloaded at the end |
| 6. A refusal takes at most 5 s | **The time is reported, and no value fails.** Requests that were already waiting when the quorum was lost are left out | A limit of 5 s, including those requests |
| 6. A refused attempt is never applied | Refusals older than the retention are checked only through lineages and statuses | Each upload whose attempts were all refused must be `not_found` |
| 6. Uploads succeed with f nodes down | A sync fails only after 60 s | The same limit, and the latency for each fault |
| 7. A stale model needs `min_version`, and is at least that | It always states the newest version | Also 0, 1 and a version that does not exist; a stale answer outside a fault fails |
| 8. Only parameters leave a client | It inspects the library's requests, which is sufficient | Nothing |
| 9. No global model | | The same checks, written again |
| A rotated or revoked token stops working at once, and a new one works | Not checked | Every 3 s, then each client route on every node |
| New models exclude a revoked client | Not checked | Every sync that began after the revocation |
| A client cannot act as another, and the admin token cannot upload | Not checked under faults | Each client route |
| Errors have the documented statuses, `Retry-After` and headers | Only the error codes | Every response |
| A restart of all nodes recovers unattended; wall clocks have no effect | Through the checks above | Through the checks above |

## Method

`record.py` speaks raw HTTP from one process, so all its times are comparable. It sends 12 uploads a second with
retries, 4 that are never retried, and the reads, retries and token changes of the table. `check.py` prints how many
cases each check had, since a check with no case proves nothing. `mutate.py` breaks one response at a time: a lost
upload, a second round id, a refused upload that exists, an older version, a wrong blend, a stale sync, an accepted
old token and a late refusal. The checker reports all eight.

```sh
python experiments/promise_check/record.py admin.toml check.jsonl load 300 200000   # inject faults meanwhile
python experiments/promise_check/record.py admin.toml check.jsonl read-back
python experiments/promise_check/check.py check.jsonl faults.jsonl
```

## On one machine

Five nodes with TLS and 20,000 parameters, on a shared machine: two nodes paused, three paused, three killed, then two
wiped and left down. None of the checks failed in 7,250 requests. All 1,273 committed uploads were read back, the 80
refused ones did not exist, and the slowest answer without a quorum took 2.0 s.
