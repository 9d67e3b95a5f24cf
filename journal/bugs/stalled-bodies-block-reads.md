# Stalled bodies were not evicted for a read

**Found by** an independent tester (a model) of the HTTP server.

**Symptom.** Sixteen stalled uploads of 64 MiB made an idle node refuse all reads.

**Cause.** Only an upload could evict a slow body.

**Fix.** A read can too. Reads still get at most half of `max_admitted_bytes`.

**Test.** `test_stalled_body_is_evicted_for_a_read` in `tests/http/test_admission.py`.
