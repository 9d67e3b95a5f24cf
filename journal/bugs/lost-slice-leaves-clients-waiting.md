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

**Cost.** Refused clients make more attempts during a stall. More of them raised in these runs, which I did not trace.
