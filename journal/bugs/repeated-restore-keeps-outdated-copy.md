# A repeated restore printed "Restored", and imported nothing

**Found by** an independent tester (a model), whose part was the archive, backups and moves.

**Symptom.** A standby had once restored the backup. After the site's loss the same command succeeded, and `resume` served the old copy without 80 of 96 uploads. By a reviewer's reading, `restore FILE --replace` did the same.

**Cause.** The id of an import names the backup's directory, and not its manifest.

**Fix.** If the backup has changed, the command asks for `--replace`. Otherwise it says that the federation already has it. `--replace` imports a finished file again.

**Not changed.** `resume` does not compare the copy with the archive's latest manifest. It prints the copy's time.

**Test.** `test_repeated_restore_never_passes_for_a_new_one` and `test_replacement_by_the_same_file_imports_it_again` in `tests/archive/test_damaged_restores.py`.
