# A move with another admin file was not logged

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** A second admin file, which no backup listed, moved a federation. `cluster status` with the first logged nothing. A restore of an earlier backup then resumed without a question, and revoked tokens worked.

**Cause.** The status skipped a federation that had moved.

**Fix.** The status, and the deletion of the source's copy, log the move. It is dated just after the log's last entry of that cluster, so it outdates none of the destination's.

**Cost.** The status reads the log for moved federations too.

**Second fix.** The move was still missed if the second admin file had deleted or suspended the source's copy. The cluster keeps the redirect or the hand-over, so the status now logs the move from those, as the end of its log's last state in that cluster. It asks for each federation that the log has and the cluster does not list, at one request each.

**Tests.** `test_move_with_another_admin_file_is_logged`, `test_cancellation_with_another_admin_file_is_no_rollback`, `test_status_logs_a_move_whose_source_is_deleted`, `test_move_from_an_ended_history_needs_the_log_of_its_destination`.
