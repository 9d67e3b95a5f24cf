# An old deletion was logged again after a move back

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** The copy in a move's rolled-back source was deleted, and the federation later moved back. Each `cluster status` then logged a deletion, and after a restore `resume` advised to "delete it again".

**Cause.** [The cluster keeps deletions](http-deletion-is-never-logged.md), and the status dated one after every entry of its cluster and branch. A move keeps the branch.

**Fix.** A deletion follows only the entries of its own import and earlier ones. The history id has the import's position in the ledger, so this needs no clock. It has no cost.

**Test.** `test_deletion_of_an_earlier_copy_does_not_end_a_federation_that_moved_back`.
