# Small bugs from leads on the cluster

**Found by** independent testers (models) of the core, of resizes and of outside services, by reading. Each test failed before its fix.

| Symptom and cause | Fix and cost | Test |
|---|---|---|
| Erased rows could stay in the history's journal. A crash leaves the rows of an uncommitted checkpoint, which only the next append cuts off | A start that finds such bytes rewrites the journal, and a purge waits for that. Truncating at once was rejected, since tools open the files of a running node | `test_rows_of_an_uncommitted_checkpoint_are_purged_from_an_idle_journal` |
| A node could stay `repairing` forever. A damaged piece was recorded just after a change had removed it | The name is recorded first, and withdrawn if the piece is gone | `test_piece_that_is_removed_while_its_damage_is_reported_needs_no_repair` |
| The two machines of a replaced node deleted each other's snapshots, since a sender kept one export for each node index | It keeps two. An abandoned one can take space, and delay a purge, for 120 s | `test_both_machines_of_a_node_read_their_exports` |
| No snapshot could be installed above some 50 million retained uploads of a federation, whose receipts went to one piece with offsets of 32 bits | They are split into pieces of the usual size | `test_snapshot_splits_the_retained_receipts_into_pieces_of_bounded_size` |
| A resize waited without a cause after most of its new nodes had lost their disks. The ledger lets each found its member once | The status names the cause and the remedy, a cancellation. Cancelling by itself was rejected: a node cannot tell a lost disk from one that is down, and the new machines would erase their data | `test_resize_names_its_remedy_after_most_new_nodes_have_lost_their_disks` |
| etcd 3.6 and 3.5.16 could found a new log together, since the prerequisite of 3.6 was compared only with members that had started | It is compared with the installed releases too. Only the rule was tested | `test_new_log_is_not_founded_beside_a_release_that_lacks_the_prerequisite` |
| etcd 3.6 refused to found a log beside 3.5.30, whose patch release was recorded only once it voted, which needed that quorum | A founder has no data to repair, so it records its patch release at its start | `test_new_cluster_with_3_6_starts_beside_a_founder_that_has_the_prerequisite` |
| A copy of the history started again forever if one piece took longer than both retentions, after which the sender rewrites a piece with the receipts of latest uploads | The sender rewrites no piece for its expiry until 10 s after a peer's last read. Erasures and merges continue | `test_copy_of_a_piece_ends_although_it_takes_longer_than_the_retention` |
| After that fix, a peer that repeated its copy forever, as on a full disk, stopped the sender's expiry | The expiry runs at least every 30 minutes, which can restart the copy of one piece | `test_copy_that_repeats_forever_postpones_the_expiry_for_a_limited_time` |
| An upload that expired or was erased during its read got the message about lost disks | The node passes a read barrier and checks the retention again before it reports a loss | `test_upload_that_expires_during_its_read_gets_the_error_of_an_expired_one` |
| So did an earlier version whose input expired during its blend | The same check | `test_version_whose_input_expires_during_its_read_gets_the_error_of_an_expired_one` |
| At the system's limit of threads, a lookup in the history answered 500 | Its two executors start a thread each at once, and wait for that one | `test_lookups_wait_for_their_threads_at_the_limit_of_threads` |
| A bit that turned a row of the ledger into text was not rewritten, since Python's error has no SQLite code | That error counts as damage | `test_damage_that_the_scrub_or_an_export_finds_is_repaired` |
| A delayed record of a read from before an erasure counted as the readmitted client's first read, after which erased training without a base version is accepted | From level 2, the version must reach the erasure's floor | `test_delayed_read_of_an_erased_model_is_no_read_since_the_erasure` |
| A holder closed its channel at a read and an upload of 64 MiB in one round, whose padding exceeded the frame's limit | The limit includes the padding | `test_frame_has_room_for_a_read_and_an_upload_of_the_largest_model` |
| `FedkinNodeDown` did not fire for a pod without an address, which has no target | It also fires if the peers see too few ready nodes | `test_healthy_cluster_hides_no_alert_of_another` |
