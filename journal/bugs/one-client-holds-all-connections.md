# One valid token could hold every connection of a node

**Found by** an independent tester (a model) who tested access and admission.

**Symptom.** A client that pipelined requests on all connections, and read the 429s slowly, locked out other federations, `/healthz` and the admin token that could have revoked it.

**Cause.** A blocked response was protected from displacement if its request was authenticated. But only admission bounds a caller, and a refused request has no reservation.

**Fix.** A response is protected only while its request holds a reservation. Reservations are limited to half of the connections.

**Cost.** On a node whose connections are all in use, an unread response without a reservation can be cut off. The client retries it.

**Test.** `test_responses_that_one_valid_token_does_not_read_lock_nobody_out`.
