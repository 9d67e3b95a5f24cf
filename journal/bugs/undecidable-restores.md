# Restores and rollbacks that no node can decide (open)

Each row of [the known issues](../../docs/known-issues.md#backups-restores-and-moves) below has two cases in which the nodes have the same inputs, and the right answers are opposite.
The last column has the fact that could tell them apart, and what became of it.

| Issue | One case | The other | The missing fact |
|---|---|---|---|
| Rolled-back disks without an archive | All nodes were stopped, and start again. They must serve | They ran on, revoked a token, and were rolled back to that stop. They must not | Only storage outside the nodes has it. `init` asks for an archive, and `--no-archive` declines. Asking at each start would end unattended restarts |
| A revocation by HTTP or another workstation, without an archive | Nothing has changed since the backup. The token must work | It was revoked in the lost cluster. It must not | Only the caller has it. `resume` is refused until `--trust-credentials` states that the changes were repeated |
| An archive that is rolled back with the nodes, or a replica at its URL | The site stopped at that moment | It ran on, and every trace of that is gone | It would need a second archive, which has the same two cases |
| `skip-check` | The disks are current, and the archive is down | They are rolled back, and the archive is down | The command is the statement. The default waits |
| An owner that is cut off after `--take-over` | It has lost the archive, and is still the owner. Syncs must go on | It has lost the archive, and was replaced. They must stop | A lease, which would stop all syncs in every outage of the archive. `--take-over` states that the owner is stopped |
| A clone that starts first at the same addresses | The machines restarted, erased a client, and were rolled back. The erasure must be repeated | A clone erased it, and the original starts later. It must not be | `resume` needs `--take-over`, lists the erasure, and offers `--skip-erasure`. A default of keeping the data would undo real erasures |
| `highest_sequence` after a restore | The first upload is sequence 1 of a client that had none. Its highest is 1 | It is the delayed retry of a client that had reached 3 | The status gives both: `sequence_floor` bounds the lost sequences, and the API's steps continue above it |
| A renewal that no backup has | The token in the backup is the client's only one. It must work | The client has replaced it. It should not | A renewal could wait for the archive, but an expired token would then stop syncs in its outage, and nothing helps without one. The client's next sync ends the old token |

Two rows have a fix whose cost is higher than the bug's.

| Issue | Cases | The fix, and why it was rejected |
|---|---|---|
| A snapshot from the last `archive_interval_s` | A power loss at that moment, or a rollback to it after one more version was served | Raising all versions at every start of all nodes is right in both. It would give every client a new version and a restore mark at each such start, and end the continuity of versions that restarts have had since 0.1.0. The library states its version, so it is refused, and the node logs `rollback_suspected` |
| A delayed revocation or setting without preconditions | The bytes are a proxy's copy of an old request, or a new request | Requiring preconditions, or only for readmitted clients. A script that follows the API's documentation would then fail to revoke a leaked token, which is worse than a revocation too many. Changes that cannot be undone, which are erasures, deletions and shorter retentions, do require them in these cases |

An independent tester (a model) agreed with these cases, with three reservations that are not built. The workstation could save `credential_time_ms` with an archive too, and so notice an archive
that was rolled back past its own revocations. A renewal that is due but not expired could wait for the archive. And the lease is a fix with a cost, so that case is not strictly undecidable.
