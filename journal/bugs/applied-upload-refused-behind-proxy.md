# Behind a proxy, the only response to an applied upload was a refusal

**Found by** an independent tester (a model) who tested the defaults.

**Symptom.** nginx lost one node's response and repeated the upload at a node without a quorum, which answered 503
`upload_refused`.

**Cause.** The node judged by its own replica, and took the request for the only attempt.

**Fix.** Every 503 or 429 of an upload becomes 504 if the request lacks `Expect: 100-continue`, and the node has a
`public_endpoint` or the request has a proxy's header. The message keeps the cause, and `Retry-After` its value. With
`Expect`, the client can tell whether the refusal preceded its body.

**Test.** `test_lagging_node_without_a_quorum_refuses_only_what_cannot_have_been_applied`, whose case with a proxy was
an expected failure.

**Cost and limits.** Such clients get no definite refusal, and no retry time beyond the 30 s of `Retry-After`. A proxy
that adds no header is not detected without `public_endpoint`.

**Overloads.** The Python client reads only `code`, and waits beyond its timeout only for `overloaded` and `rate_limited`.
So the fix made it give up behind nginx, and overloads were then exempted. That left a definite refusal from an
overloaded node that had missed the upload. Now they get the status 504 too, and keep their code and retry time. The
library does not trust a refusal from behind a proxy in any case. A 307 stays, since following it gives the true answer.
`test_overload_behind_a_proxy_keeps_its_code_unless_the_upload_is_applied` shows it.
