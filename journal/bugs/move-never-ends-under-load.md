# A move that was slower than the uploads never ended

**Found by** an independent tester (a model) who tested backups, restores and moves.

**Symptom.** It neither paused nor warned.

**Cause.** The bound counted the calls of a loop that was itself unbounded.

**Fix.** Pages that do not reduce the backlog are counted. After two a move pauses, if the rest fits in the pause. After 30 a backup fails with the cause. My first estimate counted only the unread uploads. The script still failed: pages hold no models while uploads are behind, so their backlog outlasted the pause. It counts them now, and a copy that outlasts its pause fails at once. See [the explanation](../late-changes-and-branches.md#backups-and-versions) for the alternatives and costs.

**Test.** `test_copy_that_cannot_catch_up_ends`.
