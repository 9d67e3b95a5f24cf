# A client that missed a move back never returned

**Found by** an independent tester (a model) who tested backups and moves.

**Symptom.** It called only the stopped cluster, even with new credentials.

**Cause.** The learned endpoints overrode the credentials while those had the same endpoints and CA.

**Fix.** When the learned cluster fails a request, the client asks the credentials' endpoints for its status for up to 3 s, and returns if they serve it. Adding the token to the file's digest would have needed a rotation for each store. Alternating between the clusters would have failed a call after each ordinary outage.

**Cost.** A failing call of a moved client takes up to 3 s longer.

**Test.** `test_client_returns_to_its_credentials_when_the_cluster_that_it_followed_is_gone`.
