# After a lost slice was decoded, refused clients slept for another minute

**Found by** an independent tester (a model) who put the cluster under stress.

**Symptom.** On seven nodes, new syncs were timely 27 s after the fault. Older ones slept up to 63 s more, beside idle nodes.

**Cause.** The retry schedule spaces refused requests at the measured service rate, up to 600 s ahead. During the decoding
that rate came from reads that ended by their timeouts.

**Fix.** A response with a status of 500 or more no longer counts as service. That alone would lower the rate further,
since the few reads that succeed are slow too. So while most requests fail, a delay is at most 4 s or half of the
backlog's age. A client then waits at most half as long after a stall as the stall has lasted.

**Undone.** I first applied that bound to all reads, since a cold cache also has a rate that is about to rise. The tester's
script, with seven nodes and the load on four cores of a busy machine:

| Variant | Longest operation | Operations that raised, of 14,500 |
|---|---|---|
| Before | 55, 89 and 62 s | Not counted, 1 and 105 |
| The bound for all reads | 46 and 44 s. In four further runs, the cluster had not recovered when the load ended | 415 and 18; over 2,000 in the two of those four that counted them |
| The bound while most fail | 42 and 44 s | 204 and 472 |

Other processes took a varying share of those cores, so I did not show that the extra attempts caused the four collapses.
The narrower rule leaves an overload without failures exactly as it was, and sufficed.

**Test.** `test_stalled_requests_assign_no_retry_time_long_after_the_stall`, `test_timeouts_do_not_count_as_the_service_rate`.

**Cost.** Refused clients make more attempts during a stall. More of them raised in these runs, which is traced below.

## Why calls raised

I ran the script at 0.3 times its fleet, rate and links, with the nodes and the generator on two cores. Each row is one run of 3,024 operations.

| Variant | Operations that raised | Longest |
|---|---|---|
| 0.5.0 | Unknown: syncs were unfinished 130 s after the last had started | |
| The bound while most fail | 59 and 47 | 48 and 58 s |
| And the changes below | 154 | 50 s |
| The same, with the generator's scheduling group at nice -10 | 0 | 60 s |
| The bound while most fail, at half of that load and slower links | 0 of 1,512 | 92 s |

So calls raise when the one process that simulates all clients lacks CPU time, and more attempts take more of it. Its event
loop was then so late that three refused connections, to the three killed nodes, used up a call's 15 s. A plain `nice`
changed nothing, since the kernel groups processes by session. The delay itself remains, and is a matter of speed.

The runs and the tester's leads showed three further bugs.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A call raised soon after a node had worked on its read for 8 s | An unfinished blend was `unavailable`, like an outage. Only `overloaded` or an answered probe extends a call | It is `overloaded`, with `Retry-After: 1` | `test_read_whose_blend_is_unfinished_at_its_timeout_gets_the_code_that_extends_a_call` |
| After 20 s of slow but successful reads, a refused one waited up to 600 s | The schedule extrapolated their rate | A read's delay is at most 20 s or half of the backlog's age. The undone variant above had 4 s, and so five times the attempts | `test_slow_reads_assign_no_retry_time_long_after_they_end` |
| A refusal after an overload queued behind times that nobody used | Each attempt of a client that returns early reserves a time | 10 s without a refusal end the schedule, since real retries keep the queue full | `test_retry_times_that_no_client_uses_do_not_delay_a_later_refusal` |

**Their cost.** A client fails over a second later from a node whose blends hang, and such answers count toward the alert on overload.
Reads beyond the bound have no reservation, so they are not served in the order of their refusals.
