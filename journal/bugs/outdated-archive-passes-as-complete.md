# Another site's archive passes as complete

**Found by** an independent tester (a model) who tested whether earlier fixes still hold.

**Symptom.** Site B took over with its own archive, revoked a client, and was lost. Site A restored B's backup, and `resume` said "revoked: none".

**Cause.** Any gapless chain of the origin counted as complete, although it had never seen the history that the backup came from.

**Fix.** A chain is complete only if a record is of the backup's history, or continues it across a move: the same counter floor and a later round. Otherwise
`resume` needs `--trust-credentials`, takes no settings from the chain, and needs a confirmation for each of its erasures, since it may be that of a trial copy.

**Test.** `test_chain_that_lacks_the_history_of_the_backup_is_incomplete` in `tests/transfer/test_suspended_copies.py`.

**Failed attempt.** Comparing only history ids refused a backup from before a move, whose destination has another archive. Three existing tests showed that.

**Cost.** If both a restore and a move to another archive lie between the backup and the chain, `resume` asks needlessly. It may read the whole chain.
