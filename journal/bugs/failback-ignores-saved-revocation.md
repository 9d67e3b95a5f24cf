# A failback to a cluster with an archive revived tokens that another had ended

**Found by** an independent tester (a model) of lost fixes, as a lead from reading.

**Symptom.** A federation served for a while in a cluster without an archive, which revoked a client. `resume` in the first
cluster then said "revoked: none", although the revocation was saved beside its admin file.

**Cause.** With a complete chain, `resume` read no saved state.

**Fix.** It refuses if a copy that was resumed after the chain's head has ended a token or erased a client, names them, and
lets the operator repeat that or pass `--trust-credentials`. Repeating the changes itself was rejected: a trial copy leaves the
same file, and an erasure cannot be undone. The resumption raises the chain's floor, so the question is asked once.

An independent tester (a model) of that fix found that it skipped a copy that had been deleted, as if only tests were. That exception is removed.

**Cost and limits.** `resume` lists the clients once more. The floors come from the clusters' clocks, and a chain that has
recorded a suspension after the other cluster's resumption hides that copy.

**Test.** `test_failback_names_the_saved_changes_of_a_cluster_without_an_archive`.
