# Leads about backups, restores, revocation and erasure

Independent testers (models) listed these from reading or from a single observation. Each row says what became of one.

| Lead | Result |
|---|---|
| A later backup does not replace a log | [It cannot safely](bugs/later-backup-does-not-replace-log.md) |
| `--cancel` fails after the source's deletion | [Fixed](bugs/cancel-fails-after-source-deletion.md) |
| The status ignores a paused move | [Fixed](bugs/source-status-ignores-paused-move.md) |
| A stalled import writes into a later one | [Fixed](bugs/stalled-restore-completes-later-import.md) |
| A restore's round exceeds a page | [Fixed](bugs/large-round-blocks-backups.md) |
| A repeated restore brings back erased lineages | [Fixed](bugs/repeated-restore-revives-erased-lineages.md) |
| Entries of 0.2.0 are misordered, ignored or repeated | Fixed: [rotations](bugs/old-rotation-outranks-revocation.md), [workstations](bugs/old-workstation-changes-ignored.md), [erasures](bugs/old-erasure-repeated-on-later-uploads.md). The order no longer comes from the backup's time, so an idle federation repeats none |
| A second log claims changes that it lacks | [Fixed](bugs/sibling-log-lacks-supplied-changes.md) |
| `--not-followed` is empty after copies | [Fixed](bugs/not-followed-is-empty-after-copies.md) |
| The status starts no log | [Fixed](bugs/status-without-log-logs-nothing.md) |
| Erased lineages stay readable until a checkpoint | [Fixed](bugs/erased-lineage-readable-after-erase.md) |
| A model with an erased input blocks backups | [Fixed](bugs/erased-input-blocks-backup.md) |
| A late deletion or rotation | Fixed: [with preconditions](late-changes-and-branches.md#a-late-request), and [without](bugs/plain-http-change-runs-late.md) |
| A rotation that cannot be logged hides its token | [Fixed](bugs/unlogged-rotation-hides-valid-token.md) |
| An audit calls an erased input expired | Its message names both causes |
| A round chooses a revoked client between `set_profiles` and `remove_client` | Refuted by reading: the state machine commits no model with a revoked neighbor |
| `resume --change-log` on a serving federation | [Fixed](bugs/serving-federation-ignores-supplied-log.md) |
| A restore at a move's destination is not proven | [Fixed](bugs/rehearsal-erasure-repeated-after-status.md) |
| An import deletes the old rows at once | [Fixed](bugs/import-deletes-history-in-one-transaction.md) |
| A purge skips an absent segment | [Fixed](bugs/purge-skips-absent-segment.md) |
| `restore` reads its file twice, or replaces on older nodes | [Fixed](bugs/restore-imports-unchecked-file.md) |
| `move` does not wait for stale reads | [Fixed](bugs/moved-source-answers-outdated-reads.md) |
| `revoke` waits by a dead node's `max_stale_read_s`, for ever if that is `inf` | It must: a node that seems dead may be cut off, and serves by the value that it started with. The change is committed before the wait. A restart or replacement of the node ends it. With `inf` the route's `remaining_s` was `null`, which the command could not read: it is now finite |
| A node that runs but does not serve makes each `revoke` wait for the whole window | It now [gives up its lease](bugs/stale-model-for-old-token.md) when asked. One without a link to the answering node still causes the wait |
| Two overlapping backups delete each other's temporary file | By reading, the earlier one then fails at its rename, and no file is damaged |
| `rotate` writes the admin file's endpoints unless the options are repeated | That is the documented default, and what a rotation after a move needs. Unchanged |
| `cluster status` exits with 0 for a suspended federation | It prints the suspension. Scripts wait for that status before `resume`, so it is unchanged |
| `restore --replace` applies only its deletion if the creation's chunks expire | [Fixed](bugs/replace-deletes-without-import.md) |
| A later rehearsal hides the deletion of a restored copy | [Fixed](bugs/resume-ignores-move-of-restored-branch.md) |
| A node that appends to a local log does not renew its registration | By reading, true: a copy from the last backup passes as current if that machine is lost. So it does after a command, which is why the manual says to copy the log after each change |
| A move or restore drops the marker of a caller without a log | [Fixed](bugs/move-forgets-caller-without-log.md) |
| Nodes append entries that the commands of 0.3.0 take for damaged lines | True by reading 0.3.0, not run: a damaged line after the backup counts as a missing change, which loses nothing. The changelog has the upgrade step |
| A node's memory stays high after reset responses of hundreds of megabytes | Pages no longer reach that size, and [a run with the largest responses](bugs/admin-leads.md) showed no growth |
