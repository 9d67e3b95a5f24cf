# Long heads kept 580 MiB, and clients that did not read filled a node

**Found by** an independent tester (a model) who tested the HTTP interface.

**Symptom.** The memory of 8,192 heads of 65,000 bytes stayed after their connections had closed. 170 clients that never read their responses used up
`max_admitted_bytes`, and all others got 503.

**Cause.** Nothing released a touched page of the heads' buffer. The admission evicted only unfinished bodies.

**Fix.** The I/O thread returns the pages of a long head when its connection closes. Unsent responses are evicted by the rule for bodies, and only when another request needs
the space. At the reads' own limit only a response that even a link of 1 Mbit/s would have finished is evicted. Its client retries, which changes nothing.

Open connections can still hold 64 KiB each, which is the limit of a head.

**Tests.** `test_memory_of_long_heads_is_returned`, `test_unread_responses_give_way_to_another_client`.
