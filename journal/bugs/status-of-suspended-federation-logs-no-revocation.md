# The status of a suspended federation logs no earlier revocation

**Found by** an independent tester (a model) who read the last fixes of the operator's tools.

**Symptom.** An admin file that no backup listed revoked a client, and the federation was then suspended. `cluster status` exited with 0. After the loss of the cluster, `resume` asked nothing, and the revoked token worked. Without the suspension it is refused.

**Cause.** For a suspended federation, `check_federation` logs only the changes during the suspension.

**Fix.** If the federation has served in this cluster, the status logs every credential that its log lacks. So do a deletion and a replacement. A backup that was never resumed needed [another fix](status-after-replacement-logs-no-revocation.md).

**Cost.** None known.

**Test.** `test_status_logs_a_revocation_from_before_a_suspension` in `tests/transfer/test_log_completeness.py`.
