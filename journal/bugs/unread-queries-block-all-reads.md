# Unread status responses blocked the reads of all clients

**Found by** the test that walks the route table with responses that nobody reads.

**Symptom.** A named token pipelined requests for a client's status or lineage, and read no response. Every client's
`GET /model` then got 503, as long as those connections stayed open.

**Cause.** Such a query holds a reservation of 0 bytes. That protects its connection and counts toward the reads' half of
the requests. But only reservations with bytes, and of the kind `read`, could be aborted when they stalled. The
[earlier fix](one-client-holds-all-connections.md) was tested with two routes, of which one has no reservation, and the
other has bytes.

**Fix.** Every response with a reservation can be aborted after a stall of 2 s, when another request needs its slot.

**Wrong guess.** The first version of the test waited for an idle CPU, which came before the buffers were full, and passed.

**Test.** `test_no_route_lets_unread_responses_lock_out_a_client_or_the_administrator`.

**Cost.** One insertion into a dictionary for each query.
