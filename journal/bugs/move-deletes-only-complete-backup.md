# Deleting a move's source deletes the only complete backup

**Found by** an independent tester (a model), by reading the fixes of the continuous backup.

**Symptom.** `move` returned while the first backup in the destination's own archive was incomplete. The operator then deletes the source's copy, as documented, and with it that archive's backup. A loss of the destination would have lost the old rows.

**Cause.** The move was confirmed once the destination's nodes had all rows, whatever its backup had.

**Fix.** If both clusters have an archive, `move` confirms the move only once the destination's backup is complete. Until then the source refuses its deletion, from 4,096 uploads on; a smaller backup is complete with its first manifest. Comparing the archives' URLs was rejected, since two sites can use one path.

**Cost.** The command lasts as long as that backup takes, while the destination serves. It fails if that archive has failed for 60 s. The first version also failed during the outage of a shared archive, which an existing test allows, so that case does not wait.

**Test.** `test_source_of_a_move_stays_until_the_destination_has_a_complete_backup` in `tests/archive/test_successive_backups.py`.

**Bugs in this fix.** An independent tester (a model) who read this fix found three.

| Bug | Fix | Test |
|---|---|---|
| The move waited forever while a node of 0.5.0 wrote the destination's backup, since its manifests are never verified | They count as complete until all nodes are upgraded | `test_unverified_backup_is_complete_while_a_previous_release_may_write_it` |
| An outage of the destination's own archive passed for that of a shared one, if both had one path | The source must report an error too | `test_move_fails_if_only_the_archive_of_the_destination_does` |
| Without syncs the lag stayed 0, so the command never failed | It measures the duration of the errors itself, and ignores those of other federations | The same |

**The outage of a shared archive** remained, as an independent tester (a model) who ran an operator's procedures found. The move does not wait then, so the source's deletion removed the only backup once the archive returned.
A move's source now refuses its deletion while it cannot reach its archive. That also delays the deletion if the destination has another one. A deletion in the seconds between the end of the outage and the destination's first record still
leaves no backup until the destination's is complete. `test_restore_in_the_source_of_a_move_deletes_no_upload_that_only_it_has` in `tests/transfer/test_outdated_copies.py` shows the refusal.

**Open.** That remaining case reproduces if the destination is down when the outage ends: `test_source_of_a_move_keeps_its_backup_until_the_destination_has_one` is a strict xfail. The destination still has every row.
The source sees the same chain whether the destination has another archive or has not written yet. The redirect would have to record the destination's archive, which changes a stored format.
Keeping every such backup would keep erased clients in an archive that no erasure reaches.
