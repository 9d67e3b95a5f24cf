# A slow clock makes `resume` skip a rollback after a move

**Found by** a reviewer, and again by an independent tester (a model) of the default settings.

**Symptom.** A backup with bad models is dated five minutes early. The federation moves, and is rolled back there. After a restore of that backup, the bad models are served without a word.

**Cause.** Rounds were compared only within one `history_id`, although a move continues them. Otherwise wall clocks decided.

**Fix.** A logged rollback has its history's last restore, which is the only point at which a history branches, and a backup has its own. Rounds decide if both have the same one, or if the point precedes both. If one side was restored after the point, it may descend from the other, and the rollback is repeated. Times can only add a repetition. The repetition itself goes by round, also if the first one was by time.

0.5.0 exits at an unknown field of a logged rollback, and the archive has no level. So the new facts follow the zlib stream of the client mask, where its decoder stops.

**Cost.** Only the last restore of each side is known, so a rollback on an abandoned branch can be repeated needlessly. Another rollback undoes that.

**Test.** `test_rollback_after_a_move_is_repeated_whatever_the_backups_clock_said`.

**A bug in this fix,** read by an independent tester (a model) of the operator's tools. If both sides had been restored, a rollback in one cluster was repeated on the other's unrelated round with the same id, which replaced good models.
A side cannot descend from a branch that began after its own restore, and the counter floors give that order. So a round after only one of the restores is now shared only if the floors agree.
The test is `test_rollback_on_a_later_branch_is_not_repeated_on_a_round_of_an_earlier_one`. If the rollback's branch has no upload before the point, its time is that of a shared upload, and the times still repeat it on the unrelated round.
