# Reads of a reconnect storm waited long after the cluster had recovered

**Found by** the benchmarks: with two of five nodes out, the returning clients' reads had a p99 of 2 to 21 s.

**Symptom.** On one machine, 4,000 reads arrived at 1,600 a second while two nodes were paused and the ledger stalled for 3 s. The longest waited 10.5 to 11.4 s
(three runs). After the stall the nodes served about 450 reads a second, and refused almost none, though they can serve over 2,000. Pausing two nodes without a
stall, at 800 reads a second, gave 1.2 s.

**Cause.** During the stall, reads that waited for their barrier filled the queue. Each further refusal reserved a time in the `RetrySchedule`, spaced by a
service interval that had never been measured, and is 10 ms at first. `Retry-After` reached 8 s, so each second of an election cost about three.

**Fix.** While a node's read barrier has been unanswered for 0.5 s, a refused read gets 1 s and reserves nothing, like any refusal without a quorum. The real queue
afterwards measures the rate. The longest wait is 4.7 and 4.8 s.

I rejected a rule inside the schedule, such as "no completion for 0.5 s", since a node with large models looks the same and needs the spreading.

This is one cause, and I have not repeated the runs on separate machines. The other is capacity: [admission.md](../admission.md) has a storm whose blends alone take 16 s.

**Cost.** During a stall, refused reads return every second: 7,300 refusals instead of 4,600 in that run.

**Test.** `tests/server/test_read_storm.py`.
