# An erasure misses a kept backup that has a defect

**Found by** two independent testers (models): one by reading the fixes of the continuous backup, and one with scripts for the first and the third case, whose part was the operator's tools.

**Symptom.** The erased client's bytes stayed in a kept previous backup in six cases.

| Defect | What happened |
|---|---|
| A damaged client page | The uploads after the client's last readable row stayed, with no error. The new manifest no longer showed the damage |
| A damaged last manifest | The objects after the last intact one stayed, with no error |
| The last writer's unfinished step | Its segments stayed if the client had no row, or a row without data |
| A missing definition | The erasure failed until the backup expired |
| One unreadable object | The same, for all other objects too |
| A rewrite after damage was in progress | The same, for the part before the rewrite |

**Cause.** The erasure derived what to remove from the client's row in the backup, and demanded an intact backup before it wrote a manifest.

**Fix.** The erasure follows everything in a kept backup, so it removes all of the client's rows, whatever its row says. The new manifest follows the last one, intact or not, lists the inherited segments itself, and records the damage that it has deleted. Only its new objects are checked. A backup without any intact manifest is deleted, which has no test.

**Left.** An object whose reads fail with an error stays, and the status names it until the operator repairs or deletes it. Deleting it after some failures was rejected, since it may be intact and hold other clients' only copies. If it is the last manifest or a current client page, the whole erasure waits.

**Cost.** The erasure of a client that the kept backup does not know now reads that backup's rows too.

**Test.** `test_erasure_reaches_a_kept_backup_with_a_defect`, `test_unreadable_segment_delays_only_its_own_erasure` and `test_erasure_reaches_a_kept_backup_that_was_being_rewritten` in `tests/archive/test_kept_backups.py`.
