# A slow upload never completed

**Found by** an independent tester (a model) of the client library.

**Symptom.** At 64 kbit/s a node ended an upload of 641 KB after 560 KB. Every call started again, and `get_model()` failed too.

**Cause.** An attempt with any response counted as a download, so its offset was not recorded.

**Fix.** A 408, a 504, or a 5xx that closes the connection records the offset. It is followed at once only after 5 s, so a quick refusal keeps its backoff. A transfer that advances extends the final deadline, since a larger model would fail in the same way there. The cost: such a call can outlast ten times `timeout_s`.

**Test.** `test_upload_that_a_node_ends_for_its_slowness_continues_past_the_deadline`.
