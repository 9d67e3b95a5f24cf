# An erasure does not reach the source of a move (open)

**Found by** an independent tester (a model) who tested an operator's first month with default settings.

**Symptom.** `client erase` in the destination exited with 0, and the source, which keeps running for its redirect, still served the upload to its owner. Nothing named that copy.

**Cause.** The move leaves the source's copy, and the destination had neither its address nor a credential for it.

**Done.** The import records the source's endpoints, and `client erase` names them with the command that deletes the copy. It names only the last source, and also after that deletion.

**Rejected.**

| Attempt | Why not |
|---|---|
| Delete the copy at the end of the move | It is the only fallback for a destination without an archive, and the deletion takes the source's continuous backup with it |
| Refuse downloads there | It hides the bytes without erasing them |
| Let the source follow the chain, or let the command erase there too | The ledger accepts no change of a moved federation. Its record would compete with the destination's for an index of a shared chain, and could fence the destination. The source's own backup is not rewritten after the hand-over either |
| Fail the erasure while the copy exists | The destination cannot always reach the source, so an erasure could never complete |

**Test.** `test_erasure_names_the_source_that_keeps_a_copy` in `tests/transfer/test_after_a_move.py`. `test_erasure_reaches_the_source_of_a_move` in `tests/transfer/test_open_limits.py` is expected to fail.
