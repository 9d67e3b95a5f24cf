# Evaluations scored today's unfinished day

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** `simulate --sales` reported a WAPE of 20.4% for 18.5%.

**Cause.** Only the agent left out running periods.

**Fix.** Simulations and evaluations use the same function.

**Test.** `test_unfinished_day_is_not_scored`.
