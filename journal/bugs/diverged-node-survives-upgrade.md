# A node that had diverged under 0.3.0 passed the comparison after the upgrade

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Under 0.3.0, a node [returned to a majority on copies](surviving-node-diverges-after-copies.md) and skipped a resumption and a revocation. After the upgrade it was `ready`,
accepted the revoked token and served an old version.

**Cause.** The [running digest](histories.md) began empty, and covered only the outcomes of later entries.

**Fix.** The first entry of version 6 also hashes the state: each federation's phase and settings generation, and each client's token hash, version and latest receipt. Every node applies that entry
at the same position, since no earlier release can. The digest is 32 bytes from then on, which shows that this has happened, so the state needs no new field.

The list is short on purpose. Nodes reach that position by different releases, migrations and restarts, and a field that depends on those would make all of them differ, and none serve.
Unfinished imports are left out, because a migration can change them.

**Second fix.** That entry was a serving node's first report, so the node passed its first comparison. An independent tester (a model) of the core got 34 wrong answers from it before the next.
A node whose digest does not cover the state now commits an entry without effect before its first comparison.

**Third fix.** If that commit timed out, the node compared the old digest and served, since a full log accepts no entry until a node trims it, and only serving nodes did. Joining and serving are now separate:
the old digest lets a node report and trim, and only one that covers the state lets it answer. Trimming before any comparison was rejected, since a foreign ledger's position would count toward the quorum.

**Limits.** Old receipts and lineages are not compared.

**Cost.** The event loop hashes all clients once: 1.0 s of CPU time for a million.

**Tests.** `test_first_entry_after_an_upgrade_compares_the_earlier_state` and `test_diverged_node_does_not_answer_while_the_log_is_full`.
