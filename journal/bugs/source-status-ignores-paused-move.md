# The source's status exited with 0 while an interrupted move had paused it

**Found by** an independent tester (a model) who tested leads in the tools.

**Symptom.** After `move` was killed, the source's clients waited, and its `cluster status` said nothing.

**Cause.** `ClusterStatus` listed imports and handovers, but no paused federation.

**Fix.** It has `paused_federations`, for which the command prints a line and exits with 5.

**Test.** `test_paused_federation_is_an_unfinished_move`.
