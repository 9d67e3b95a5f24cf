# While a slice was lost, acknowledged payloads stayed in memory without a bound

**Found by** an independent tester (a model) who put the cluster under stress.

**Symptom.** During a slow decoding, 2,000 uploads without a model raised a node from 0.7 to 2.1 GB, with a `max_admitted_bytes` of 64 MiB.

**Cause.** The coordinator sends such an upload's lost slice to the stand-ins, to save them a decoding. The payload outlasted its admission, and each request waited 8 s for memory behind the stalled blends, although it has no inputs.

**Fix.** Those payloads are counted until the stand-ins reply, and beyond a quarter of `max_admitted_bytes` they are not sent. A request without inputs does not wait.

**Cost.** An upload that was not sent is decoded when a blend needs it. The script's node now grew from 685 to 1,120 MB, which was not broken down.

**Test.** `test_uploads_that_wait_for_stand_ins_have_a_memory_limit`.
