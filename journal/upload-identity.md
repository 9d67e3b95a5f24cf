# The identity of an upload in the client

The cluster applies a sequence once. Up to 0.3.0 the library still gave a retry a new sequence in several ordinary cases, because its state knew only
the digest of the outbox, and forgot that when anyone completed the upload.

## The rule

Until a caller has an upload's result, a call with the same parameters is a retry of it. The state lists the newest 64 such uploads, each with its
sequence, the digests of the parameters and the payload, the rounding seed and, once known, the round id. A retry repeats the request under that sequence.

A deliberate second sync of equal parameters must stay a new upload, also in a new process. So the delivery is recorded, as an empty file.

| Choice | Reason |
|---|---|
| A marker file, not a state write | It needs no lock and no wait, so it can be the last step on the caller's thread. An exception there removes it again |
| Not synced | Losing it turns a deliberate repetition into a retry, which applies nothing twice |
| Adapters deliver after they have loaded the model | An interrupt before that must leave a retry |

## What failed

My first version made concurrent syncs of equal parameters one upload at random: the second call took the lock before the first had created its marker.
`test_child_and_parent_both_complete_their_syncs` got 37 versions for 40. Holding the directory's lock until the delivery would block a signal handler that
syncs while the interrupted call waits. So a second lock covers the delivery, and a call waits for it for at most 5 s.

## What cannot be fixed

A process that is killed after the marker exists, but before it has used the result, looks exactly like one that has used it and repeats the parameters on
purpose. The library cannot write the marker atomically with the caller's next step, and without the marker no equal parameters could be uploaded twice.
The window is a few lines long. `test_retry_after_a_kill_at_the_return_of_a_sync_is_applied_once` shows it.

## Evidence and cost

`test_each_parameter_set_is_applied_at_most_once` kills, cancels and cuts off clients at seeded points, with retries and reads in between. On 0.3.0 it finds
parameter sets that are applied up to four times, in both encodings.

One run each of `benchmarks/client_cost.py` on a loaded machine, with TLS and an open connection: 3.3 ms before and 3.4 after for 4 KB, 5.1 and 6.6 for 800 KB.

The testers' leads have [their own list](bugs/client-leads.md).
