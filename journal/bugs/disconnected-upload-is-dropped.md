# In a burst, the complete upload of a disconnected client was not applied

**Found by** an independent tester (a model) who checked a record of requests against the promises.

**Symptom.** 800 clients each wrote an upload of 4 KB to one node and closed the socket. About 330 were never applied.

**Cause.** Admission refused above 256 waiting uploads, before the body, and nobody read the refusal.

**Fix.** An upload whose client has disconnected joins the queue even if it is full. A moving queue times nothing out.

Looking for the disconnect at the head is not enough, since it arrives behind the body, which the socket buffers may not hold. A client without
`Expect` sends its body in any case. So with a full queue the node reads it, and refuses only if the client is still connected 0.5 s later and the queue is still full.
A client with `Expect`, as the library is, gets its refusal before the body as before.

**What cannot be fixed.** These uploads stay within [a part](refused-bodies-crowd-out-reads.md) of `max_admitted_bytes` and of the connections, and within each client's limits. Senders that wait for
no answer have no back pressure, so a node with bounded memory must refuse some at some rate. Nor can it apply an upload after it has sent a 503, which
the client may have read. Both are the promise's "the node may still refuse it".

**Cost.** Under overload, a client without `Expect` gets its 503 0.5 s after its body instead of before it, and the node decrypts and holds that body. Not measured.

**Tests.** `test_complete_uploads_of_disconnected_clients_are_applied_under_overload` and
`test_full_queue_refuses_only_clients_that_can_read_the_refusal`. Both failed before.
