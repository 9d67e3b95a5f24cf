# A restore in a fenced owner deletes the uploads that only it has

**Found by** an independent tester (a model) who ran an operator's procedures, by reading.

**Symptom.** An owner had acknowledged uploads while it could not reach the archive, and another cluster took over. `restore --from-archive --replace` in the first, which a failback
needs, deleted those uploads without a word, however many there were.

**Cause.** The check before `--replace` uses the backup's lag, which a federation without a chain does not have.

**Fix.** It is refused if a fenced copy has a latest upload that is later than both its continuous backup and its last backup file. So `federation backup` ends the refusal.
Rolled-back disks are not refused, since the cluster's own later backup has their uploads.

**Test.** `test_restore_in_a_former_owner_deletes_no_upload_that_only_it_has` in `tests/transfer/test_outdated_copies.py`.

**Cost.** Most failbacks after the loss of a busy site need that file, or `--accept-missing`.

**Two more triggers,** found by an independent tester (a model) who ran an operator's procedures. The check depended on how the copy had lost its chain, so it missed an owner that was suspended by command, and a move's source.
It now applies to every copy whose continuous backup has ended. In a move's source, an upload that the restored backup has does not count, so the destination's backup passes.
`cluster status` names such uploads of a suspended copy too, and exits with 5. Neither counts an upload that a backup file has. The second test is `test_restore_in_the_source_of_a_move_deletes_no_upload_that_only_it_has`.

**Two bugs in this fix,** found by an independent tester (a model) who read it. Their tests are in `tests/transfer/test_switchovers.py`.

| Bug | Cause | Attempt, not kept | Fix |
|---|---|---|---|
| A regression: older copies of the disks refused the restore although the successor had their uploads, and `cluster status` named those | The copies lack the later manifests of their originals | Looking the sequence up in the successor's client rows would delete an upload whose sequence a client has used again. `RestoreMark.sequence` does not tell, since each `suspend` resets it | An upload whose whole receipt is in the backup does not count. A binary search by round finds its segment. An unreadable segment or an expired receipt still refuses |
| After a rollback of models, the restore deleted the rolled-back uploads that only this copy had | The check read the column `upload`, which the rollback sets back | `find_last_uploads` alone refused it for good: a suspended copy's file has the time of its restore point, which ignores those uploads too | The check reads the replaced uploads, and a suspended copy's file is recorded with the time of the last of them. The restore point is replicated, so it is unchanged |

The tests are `test_restore_in_copied_disks_is_refused_only_if_the_successor_lacks_an_upload` and `test_rollback_of_models_does_not_hide_the_unarchived_uploads_of_a_former_owner`.
While a former owner has unarchived uploads, its `cluster status` now reads the latest manifest once more, and a few segments. That cost was not measured.

**Slow status,** from the same tester. While the archive did not answer, `cluster status` waited 15 s for each suspended former owner. It now stops after the first such plan if a node reports the outage.
It still requests one, because a node's error outlasts an outage. The test is `test_status_waits_for_one_plan_during_an_outage_of_the_archive`.
