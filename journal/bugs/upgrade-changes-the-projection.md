# An upgrade blended unrelated groups

**Found by** an independent tester (a model) of the weights, on a one-node cluster that was upgraded from 0.3.0. No release had it.

**Symptom.** 24 clients in four groups had a layer with `mean`, `var`, `scale` and `bias`. For two passes after the upgrade, other groups got up to 27% of a model instead of 0,
and the worst squared error rose from 0.005 to 0.126.

**Cause.** [Leaving out such statistics](counters-and-statistics.md) changes the projection: their values are missing, and all later tensors get other signs and rotations.
A new sketch less a stored one was taken for the client's update, and that long vector pointed at unrelated clients by chance. The earlier test checked only the third pass.

**Fix.** A profile says whether its sketch omits such tensors, in two bytes that were always 0. Clients of another projection are no candidates. A client's first upload in the new one
has no update and no neighbors, and keeps its previous noise. Profiles of unreleased versions with other sets of statistics are also recognized by their `levels_per_layer`.

**Tried and dropped.** With a noise of 0 instead, other groups still got up to 37% at a training rate of 0.7. With the previous noise they get up to 11%, and 4% without an upgrade (eight seeds).
I did not try to keep the positions of the other tensors, since the statistics' own values would remain in the difference.

**Cost.** In a federation with such tensors, each client's first sync after the upgrade returns its own upload, and the next two blend less.

**Tests.** `test_upgrade_that_changes_the_projection_blends_no_unrelated_groups`, and for the other side `test_erased_client_of_a_model_with_unlisted_statistics_gets_neighbors_at_its_next_sync`.
