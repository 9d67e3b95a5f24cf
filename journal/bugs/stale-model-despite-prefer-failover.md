# `Prefer: failover` still got a stale model

**Found by** an independent tester (a model) who recorded clients' requests under faults.

**Symptom.** A read that arrived just after the node lost its quorum got a stale model, although other nodes had the current one.

**Cause.** The preference was read only when the request arrived.

**Fix.** The route refuses a stale result under that preference.

**Test.** `tests/server/test_separate_failures.py`: `test_read_that_prefers_failover_gets_no_stale_model`.
