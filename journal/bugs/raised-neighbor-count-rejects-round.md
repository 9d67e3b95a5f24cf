# Raising `neighbor_count` gave a whole round of valid uploads the status 400

**Found by** an independent tester (a model) who read the core.

**Symptom.** After a rise from 32 to 256 during a burst, all 128 uploads of one round got `invalid_request`, "record has 1422384 bytes", including those of another federation. The API says not to retry a 400.

**Cause.** The queue sizes a round by each row's settings at its arrival, and the round chooses neighbors by the settings at its start. The record then exceeded one log entry.

**Fix.** The coordinator splits a round by the inputs that its plans really have, and commits and answers each part by itself. A refusal of the second part must not reach the first, which is applied.
Computing the costs when rows leave the queue would have left a shorter race.

**Cost.** One addition for each upload. A split round commits its parts in turn.

**Test.** `tests/server/test_raised_neighbor_count.py`. Its first version held back `has_rows`, which only decides when to wait, so the rounds ran before the rise and the test showed nothing.
