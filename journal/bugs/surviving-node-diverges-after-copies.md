# A surviving node diverged after a majority started from copies

**Found by** an independent tester (a model) who tested backups and moves.

**Symptom.** The third node became `ready` with its own later state. It answered `active` beside two `suspended` nodes, and acknowledged an upload that they rejected.

**Cause.** Its member kept committed entries that the majority never had, so its positions differed. Nothing compared them.

**Fix.** The node has seen later disk versions than the copies have, so it belongs to the earlier history and exits. A disk from the time of the copies joins with a new
member. If all three start together, the copies now form a quorum. See [histories.md](histories.md).

**Test.** `test_later_disk_is_refused_unchanged_by_a_new_history`, `test_disk_from_the_time_of_the_copies_joins_their_history_late`.
