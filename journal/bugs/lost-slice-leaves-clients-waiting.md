# After a lost slice was decoded, refused clients slept for another minute

**Found by** an independent tester (a model) who put the cluster under stress.

**Symptom.** On seven nodes, new syncs were timely 27 s after the fault. Older ones slept up to 63 s more, beside idle nodes.

**Cause.** The retry schedule spaces refused requests at the measured service rate, up to 600 s ahead. During the decoding
that rate came from reads that ended by their timeouts.

**Fix.** A response with a status of 500 or more no longer counts as service. That alone would lower the rate further,
since the few reads that succeed are slow too: the real mistake is to extrapolate a rate that is about to rise. So a
delay is at most half of the backlog's age, and at least 4 s may be assigned, for all reads, and for uploads while most
of them fail. A client then waits at most half as long after a stall as the stall has lasted.

**Test.** `test_stalled_requests_assign_no_retry_time_long_after_the_stall`, `test_timeouts_do_not_count_as_the_service_rate`.

**Cost.** In a long overload of reads, a client's attempts grow with the logarithm of its wait. Uploads that succeed keep
their schedule.
