# The source of a move gave the administrator outdated models

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** With the old admin file, `GET /model` and `client show` gave an old version as the current one, and `client list` called a revoked client valid.

**Cause.** Only clients' tokens were redirected. And `move` did not wait for the source's stale reads, which no revocation in the destination can end.

**Fix.** The model and the status get `federation_moved` for the admin token too. Stored uploads and lineages stay readable, since they do not change. `client list` says that it is outdated.
`move` ends with that wait, which takes up to `max_stale_read_s` if a node of the source has just failed.

**Test.** `test_source_gives_the_administrator_no_outdated_state_as_the_current_one`, `test_move_waits_for_the_stale_reads_of_the_source`.
