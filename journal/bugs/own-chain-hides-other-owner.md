# An outdated chain hides the owner of a backup

**Found by** the seeded losses of two sites, once they checked that `resume` demands exactly the statements that the model expects.

**Symptom.** Site B, with an archive of its own, had taken over from site A. B's backup was restored in A, where `resume --trust-credentials` needed no `--take-over`, and did not
ask whether B still served.

**Cause.** The owner was the writer of the chain's last record, which in A's archive was A itself.

**Fix.** If the chain lacks the backup's history and names no other owner, the owner is the backup's cluster, as without an archive.

The same test showed that the first `POST /take-over` failed with 503 whenever it repeated both a partition and a setting: the partition raised the generation that the
settings' record expected. The library's retry had hidden that. The settings now come first.

Another seed showed a needless demand. An interrupted `restore --replace` into an empty cluster was repeated, replaced its own finished import, and so `resume` asked about the
training. A repetition from the same backup now keeps the first one's answer: `test_repeated_restore_into_an_empty_cluster_needs_no_training_statement`.

**Test.** `test_own_outdated_chain_does_not_hide_the_owner_of_a_backup` in `tests/transfer/test_outdated_copies.py`, and `tests/transfer/test_site_sequences.py`.

**Cost.** One more statement in that case.
