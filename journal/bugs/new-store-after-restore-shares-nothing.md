# After a restore, a new store took its secret for lost

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** It never shared products or seasons, and was told to restore a file that it had.

**Cause.** A model version above 0 was taken as proof of an earlier upload, but a restore raises the version of the initial parameters.

**Fix.** The proof is the model's lineage, or else the client's sequence in the cluster or in the backup. A store whose only uploads came after the backup, and which also lost both
copies of its secret, counts as new. A store that was wrongly marked before this fix cannot be told from one that has lost its secret, and stays marked.
Both have the same files. The cluster reports the backup's sequence only until the next upload, and receipts expire. A missing receipt of sequence 1 is no proof either: a store that began after a
restore may have lost its secret later. Sharing under a second secret cannot be undone, so the repair is the operator's: deleting both files while the saved model remains creates an original secret
(`test_deleting_a_wrongly_marked_secret_resumes_sharing`).

**Test.** `test_first_cycle_after_a_restore_shares_products`.
