# A rehearsal takes over while the real cluster is stopped

**Found by** an independent tester (a model) who tested an operator's first month with default settings.

**Symptom.** A rehearsal ran the `resume` that `restore` prints while the real cluster was down for maintenance, and then tried an erasure. The real cluster
came back suspended, and the advised `resume` erased a real client's uploads.

**Cause.** `resume` took a silent owner for a lost one. A stopped cluster and a destroyed one write the same to the archive, so this is a fact that only the
operator has, and nobody asked for it.

**Fix.** The plan names the `other_owner`: the writer of the last record unless it has suspended or deleted the federation, the destination of a move, or
without a chain the cluster that wrote the backup. If there is one, `resume` needs `--take-over` or `--rehearsal`; at a terminal the existing prompt asks
instead. `protocol/take_over.py` holds all statements once, for the node and the command, and one refusal names every missing option.

A cluster from which the federation was taken repeats the other cluster's erasure only with `--confirm CLIENT_ID`, or keeps the data with `--skip-erasure`.
`--confirm NAME` alone is typed before the list is shown, so it confirms nothing.

**Test.** `test_copy_needs_a_statement_to_take_over_from_a_stopped_owner` and `test_owner_without_its_archive_is_not_taken_over_and_keeps_its_uploads_if_it_is`
in `tests/transfer/test_statements.py`.

**Rejected.** Exempting a cluster whose own disks were rolled back, by its id and addresses: clones in an isolated network have the same, and that is a common
way to rehearse.

**Cost.** Recovery scripts need `--take-over`, also after a rollback of disks. A clone at the same addresses that starts before its original still counts as the
real cluster, since it never needs `resume`.

The cases that remain open are in [a list of their own](undecidable-restores.md).
