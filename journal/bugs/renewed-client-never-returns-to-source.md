# A client that has renewed its token never returns to a move's source

**Found by** an independent tester (a model) who tested the clients and connectors.

**Symptom.** The destination was lost, and the source resumed. A store that had renewed in the destination tried the lost cluster in every call.

**Cause.** It asked its configured cluster with the current token only, and took 401 to mean that the federation is not served there. It tried earlier tokens
only after a 401 from the lost cluster.

**Fix.** It presents all its tokens.

**Test.** `test_client_that_has_renewed_in_a_lost_destination_returns_to_the_source` in `tests/access/test_renewal.py`.
