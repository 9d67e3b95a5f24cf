# Bodies that a full queue was going to refuse crowded out reads

**Found by** an independent tester (a model) who tried to break the fix for [disconnected uploads](disconnected-upload-is-dropped.md). That fix caused it.

**Symptom.** 3,000 clients uploaded 800 KB to one node within a second, without `Expect`. Reads got 503 for `max_admitted_bytes` in three runs of three, and 544 to 1,759 syncs
succeeded, against 2,223 to 2,688 at 9cf71ff.

**Cause.** With a full queue the node read every such body and held it for 0.5 s, to see whether its client would disconnect. Only `max_admitted_bytes` bounded that.

**Fix.** These provisional bodies get an eighth of `max_admitted_bytes`. No upload exceeds the queue once three quarters of the bytes or of the requests are in use, because the uploads of
clients that have already disconnected could fill the node too. Beyond either limit the refusal precedes the body.

**Result.** No read was refused for `max_admitted_bytes` in two runs on a busy machine. 2,109 syncs succeeded in one. In the other 1,017 did, and the node stalled for 3 s, so that six reads got "no quorum". I did not trace that stall.
The 800 disconnected uploads of 4 KB are all still applied.

**Cost.** Beyond those limits an upload is refused even if its client disconnects without reading the refusal. With the default settings that takes about 160 waiting bodies of 800 KB, or two of 64 MiB.
This is [a limit](../cluster-limits.md).

**Tests.** `test_bodies_that_a_full_queue_will_refuse_do_not_block_reads` failed before. `tests/http/test_admission.py` covers both limits.
