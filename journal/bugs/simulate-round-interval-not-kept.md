# `simulate` ran rounds back to back after a slow one

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** After a pause of 10 s, rounds with `--round-interval-s 2` took 0.05 to 0.31 s.

**Cause.** Each round waited for a time that was computed from the start of the run.

**Fix.** Each round waits for the interval since the start of the previous one.

**Test.** `test_rounds_after_a_slow_one_keep_their_interval`.
