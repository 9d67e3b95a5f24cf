# A rehearsal from copied data directories erased a real client

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** A copy of the cluster directory was started beside the real cluster, and a client was erased in it, with the copy's own admin file. The real cluster's status then said "ROLLED BACK",
and the `resume` that it advised erased the real client.

**Cause.** Commands and nodes append to the cluster's other logs on their machine, and told those by the cluster id. A copy has the same id, and lists the real log.

**Fix.** Such entries no longer reach that log.

- From entries of version 6, a start from copies marks the listed logs as inherited, and so does each later import in that cluster, whose backup lists them again. `resume` still requires them,
  but nothing appends to one until its own command registers it. That covers a copy at any address.
- No node recognizes a clone of whole disks. So a command also skips a log whose admin file, `NAME.toml` beside it, names none of this cluster's addresses.

| Alternative, rejected on reasoning | Why |
|---|---|
| A start from copies begins a branch | The real cluster's `resume` would take it for a successor in the same cluster. Without that rule, every real restore from copies would later need `--accept-branch` |
| Never append to another log | A second admin file that is first used after the last backup would be unknown to `resume` |
| Mark the logs at each `suspend` too | It misses a clone that is never suspended, and nodes would log nothing during a real suspension |

**Limits.** A rehearsal that uses the real admin file, or an unrecognized clone at the real addresses, leaves the same entries as a real restore that is followed by a rollback. `resume` must repeat
those, so the manual asks for a copy of the directory and for other addresses. The same holds for logs that an earlier release has mixed. A clone's node that shares its file system with the real log
still appends changes by plain HTTP to it, unless the caller passes `is_logged=1`.

**Cost.** After a real restore from copies, a second log on the machine gets no entries until its next backup or change, and a change by plain HTTP before `resume` is logged only by the next status or by `resume`.

**Tests.** `test_rehearsal_from_copied_directories_changes_nothing_in_the_real_cluster`, `test_rehearsal_on_a_clone_at_another_address_does_not_reach_the_real_log`.
