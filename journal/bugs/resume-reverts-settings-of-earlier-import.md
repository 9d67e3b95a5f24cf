# `resume` reverts settings to those of an earlier import

**Found by** an independent tester (a model) who read the fixes of restores and tried to break them.

**Symptom.** Without an archive, a workstation with an outdated saved state ran `suspend` and `resume` after another had restored and reconfigured the
federation. `token_lifetime_s` was gone.

**Cause.** [The repetition of settings](resume-shortens-retention.md) compared the generations of two imports, each of which counts from 1.

**Fix.** A saved state is later only in the same cluster, by import and then by generation, and only if it was saved after the copy's last upload.

**Test.** `test_saved_settings_of_an_earlier_import_are_not_repeated` in `tests/transfer/test_without_archive.py`.

**A bug in this fix.** It ignored the states of all other clusters, so a move's source lost the destination's settings after a failback. An independent tester (a model) found that
in random sequences of an operator's commands. A state now also counts if its history was imported from this copy. Accepting any other cluster's would let a
predecessor's outdated state revert the settings again.
`test_source_of_a_move_repeats_the_saved_settings_of_its_destination` in `tests/transfer/test_without_archive.py` shows it.
