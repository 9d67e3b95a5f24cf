# Which open cases of the cluster are limits

One reviewer (a model) called these limits, and a second one (a model) judged each from the code. The question was whether it needs more than f failures, or is a true answer.
Two others that the first had called limits had fixes: [the damaged index](bugs/damaged-index-hides-receipt.md) and [the imported gap](retention-across-imports.md#closed-gaps).

| Case | Second reading | Test of the behavior |
|---|---|---|
| [A rollback to the last second](bugs/last-second-copy-loses-upload.md) beside a failed node | Agreed: f + 1 failures. A finer disk version does not help, since the only node that saw the later one is down | `test_rollback_to_the_last_second_beside_a_failed_node_leaves_one_log` |
| [A late eviction](bugs/paused-replacement-removes-second-voter.md) | Agreed, for another reason. On five nodes it needs only f failed nodes at a time, but it breaks no promise: the intact voters keep a quorum, and no further node may fail until a learner, which has every entry, is promoted | `test_late_eviction_of_a_promoted_learner_leaves_a_quorum_of_intact_voters` |
| [A later disk leads a majority of copies](bugs/stuck-node-stays-unready-after-upgrade.md) from 0.3.0 | Agreed: a majority of disks was rolled back. Both logs have acknowledged entries, so an automatic choice would discard some. Refusing can be undone | `test_member_whose_committed_entries_conflict_with_the_leader_is_replaced` |
| [An unread corrupt fragment](bugs/status-ignores-corrupt-fragments.md) | Agreed: no process has seen the bit, and a loss takes f + 1 faults in one upload | `test_corrupt_fragment_shows_in_the_status` |
| [A disconnected upload in a full queue](bugs/refused-bodies-crowd-out-reads.md) | Agreed: the node has sent its 503 before the first byte of the body, so the disconnect changes nothing | `test_upload_beyond_the_memory_of_a_full_queue_is_applied_unless_its_client_read_a_refusal` |
| [A repetition at a lagging node](bugs/refusal-behind-load-balancer.md) | Agreed: the refusal is true of that attempt, and the node cannot tell it from a new upload, which it must refuse | `test_lagging_node_without_a_quorum_refuses_only_what_cannot_have_been_applied` |
| [`highest_sequence` after an old retry](bugs/status-drops-floor-after-old-retry.md) | Agreed, after the search below | `test_status_after_a_restore_and_an_old_retry_covers_the_lost_sequences` |

## Why `highest_sequence` stays

Two clients have no upload in a backup. One then uploads 1 to 3, which the restore loses. Afterwards both send upload 1. The cluster has the same state and the same bytes for both.

| Answer | Fault |
|---|---|
| The floor of 10^12, until the client exceeds it | It is false for the second client for ever. A check of `highest_sequence >= n` then takes unsaved uploads for saved, and released clients no longer notice a rollback by their sequence |
| The floor, with the true number in `restored_sequence`, as before the first upload | It is safe for resuming, but the faults above remain, since most clients never exceed the floor. Released clients also take `restored_sequence` for a recent restore, and would accept any node count at every start |
| The floor until an upload states a version from after the restore | That shows a read since the restore, not that the sequence is new. A client without `Fedkin-Min-Version` keeps the floor for ever |
| Refuse all sequences up to the floor | The client's pending upload, which is the newest data that survived, gets a conflict, and every client that continues its sequence breaks |
| Recognize the first client by `Fedkin-Min-Version` | The old retry states the version from before the backup |
| **Both numbers: `highest_sequence` and `sequence_floor`** | A client that loses its state and ignores the second reuses numbers of uploads that are already lost. Its uploads are still applied once |
