# A loss during a move's backfill dropped the uploads just before the move

**Found by** an independent tester (a model), whose part was the archive, backups and moves.

**Symptom.** 320 uploads, over 65 s old, were gone, and nothing reported it.

**Cause.** The destination's backup took its old rows from the source's, which ended before the move's base. A moved source never catches up.

**Fix.** A move with a backfill first waits until the source's backup has the base, or warns if that is over 60 s behind. A restore reports a predecessor that ends early.

**Cost.** Such a move starts up to 20 s later. Clients do not wait.

**Test.** `test_loss_during_the_backfill_of_a_move_loses_no_row` in `tests/archive/test_successive_backups.py`. Its first form passed without the fix, presumably because the pause starts a backup at once, so it now delays the source's pages.
