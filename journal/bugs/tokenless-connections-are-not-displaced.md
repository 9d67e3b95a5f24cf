# Connections without a token that pipelined requests locked out every client

**Found by** an independent tester (a model) who tested the HTTP interface.

**Symptom.** With as many connections as the node allows, each with four `GET /metrics` outstanding, every new connection was closed at once.

**Cause.** An I/O thread cannot displace a connection while the event loop has its request. With a pipelined request, it went from one such request to the
next within one call. Public routes, and wrong tokens that wait for the ledger, passed no admission.

**Fix.** `TokenlessRequests` counts each thread's requests whose token has not been accepted. Above an eighth of its connections, their responses end the
connection, and the oldest one that waits gets 503. A token that the node knows is accepted without a wait, so it never counts. Scrapes that wait together
share one collection of the metrics.

Refusing the newest request instead would let a few stalled ones block `/metrics` and newly enrolled clients for good.

**Test.** `test_connections_that_pipeline_requests_without_a_valid_token_are_displaced`. Its case `/metrics` failed before the fix.
