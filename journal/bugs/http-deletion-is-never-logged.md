# A deletion by plain HTTP reached no change log

**Found by** an independent tester (a model) who retested the fixes of the operator's tools.

**Symptom.** After such a deletion, a restore resumed without `--undelete`, and all old tokens worked.

**Cause.** [Nodes logged](restore-undoes-unlogged-revocation.md) only changes of credentials, and `cluster status` sees only federations that exist.

**Fix.** The node appends the deletion to the listed logs on its machine, under the same condition as the command (`PhaseStatus.has_served`).

That missed a node that reaches no log, and [one that dies before the append](repeated-deletion-is-never-logged.md). No federation remained in which to list the caller.

**Second fix.** The ledger keeps the log entry of the last 256 deletions, and `GET /v1/cluster/deletions` returns them. `cluster status` appends those whose branch has no end in its log.
`resume` adds them in the same way, so a restore in the same cluster needs no status before it. The copy is dated after the branch's last entry, since a node's clock may be behind the workstation's.

| Alternative, rejected on reasoning | Why |
|---|---|
| An entry before the commit | The status would report a rollback whenever the deletion fails. On a move's destination it would also let the source resume beside it |
| The status infers a deletion from "was deleted" | A cluster that is bootstrapped again keeps its id. Deleting a wrong, never resumed restore there would be taken for the deletion of the lost federation |
| Add every deletion to every log | A rehearsal with a log of its own would make each later restore in that cluster ask for `--undelete` |

**Still open.** If no node reaches a log and the cluster is lost before the next status, nothing has seen the deletion. [The same proof](restore-undoes-unlogged-revocation.md) as for a revocation applies.

**Cost.** `cluster status` and `resume` make one more request. The status reads its log once more for each deleted federation. Entries of version 6 carry the log entry.

**Tests.** `test_deletion_needs_undelete_after_a_restore`, `test_restore_needs_undelete_after_a_deletion_that_no_change_log_has_seen`, `test_status_logs_a_deletion_that_no_node_could_log`.
