# Four fleets whose peers define their own noise

**Found by** an independent tester (a model) of the weights. **All four are open,** and worse than with 0.5.0 in the tester's fleets. Their expected failures are in `tests/attention/test_open_cases.py`.

| Fleet | RMSE, and that with 0.5.0 | Test |
|---|---|---|
| Four separated clients with cosines of 0.93 merge once the data of a group beside them changes | 0.23, 0.05 | `test_distinct_clients_stay_separate_after_the_data_of_a_group_has_changed` |
| Four unrelated clients that join late or sync rarely are averaged in their first syncs, and recover later | 0.26, 0.06 | `test_unrelated_late_clients_are_not_averaged_in_their_first_syncs` |
| A precise client gives its only, very noisy peer half of its weight | 0.20, 0.03 | `test_precise_client_does_as_well_as_alone_beside_its_only_noisy_peer` |
| A distinct client with a tenth of the learning rate keeps the model of an unrelated group | 1.35, 0.44 | `test_slow_distinct_client_does_as_well_as_alone_beside_unrelated_groups` |

**Cause of the first three.** 0.5.0 took its noise level from a distant, precise group, and so separated them. That also [separated alike, noisy clients](precise-clients-remove-other-groups-peers.md) beside such a group, for good.
Their latest uploads look the same, so restoring that level would trade one bug for the other. [The other repairs of the level](distinct-clients-beside-slow-group-or-in-small-models.md) leave the first two unchanged, at 4.4 and 3.0 times the error alone.
The first needs a memory of the earlier separation. A bound by the client's own earlier noise was not tried, since a client without neighbors stores half of the nearest distance as its noise.

**Cause of the fourth.** One slow pass moves the client as little as the noise of a member, so it cannot leave a group. [The higher distance penalty of slow clients](idle-client-gets-fleet-average.md) decides which ones are captured.
In 40 varied fleets the error over that alone is 1.93, against 1.88 with 0.5.0: both have the bug.

**Failed attempt.** Applying that penalty only from the eighth comparison left 13 of 24 clients captured instead of 21. From the tenth, clients that idle early got the fleet's average again in 3 of 40 fleets. It was not kept.
