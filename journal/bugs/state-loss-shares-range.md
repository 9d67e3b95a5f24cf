# Each lost state directory showed another quarter of the products

**Found by** a review of the code of 0.3.0, and reproduced by an independent tester (a model) who tested the store agent.

**Symptom.** 37 of 40 products after eight cycles.

**Cause.** A new secret was drawn.

**Fix.** The secret has a copy beside the credentials. If both are lost and the cluster has a model of the store, the new secret is marked as a
replacement, and shares no products, seasons or dates until the original is restored. Deriving the secret from the token would need no file, but head
office issues the token and could then remove the noise. A store that loses both files in every cycle still draws new noise for its profile, which
remains open.

**Test.** `test_lost_state_directory_shows_no_further_products`.
