# `resume` repeats a rehearsal's erasure although the status saw the original

**Found by** an independent tester (a model) who reviewed the fixes of restores.

**Symptom.** A test erasure in a standby with `--replaces` was repeated on the real client.

**Cause.** A later sighting of the original withdraws the proof that the standby replaced it. But `cluster status` logs an unchanged federation
only once an hour.

**Fix.** None yet. Logging every call would add hundreds of megabytes a year under monitoring. Distrusting a replacement that began within an
hour of the last entry would refuse every prompt recovery. A rehearsal that declares itself would end the guess.

**Test.** `test_erasure_in_an_undeleted_rehearsal_with_replaces_is_not_repeated`, which is expected to fail.
