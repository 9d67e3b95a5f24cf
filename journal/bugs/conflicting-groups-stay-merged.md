# Conflicting groups stay merged (open)

**Found by** the rule's own development runs, and shown on a cluster by an independent tester (a model) who tested the weights.

**Symptom.** Twelve classifiers in six pairs that rotate four of ten labels end at about twice the error of training alone.

**Cause.** The groups descend together and are pooled, and their difference then counts as noise. They share most of their model, so they are among the fleets that
[the server cannot tell from alike ones](distinct-clients-stay-averaged.md#what-no-rule-can-do) by what they share.

**Attempts,** as the error over that of training alone on eight such fleets:

| Change | Range | Median |
|---|---|---|
| None, with the new isolation | 0.92 to 2.59 | 1.8 |
| No drift term, which [costs alike classifiers 4 to 7%](../drift.md) | 0.67 to 1.82 | 1.4 |
| Isolation below a kinship of 0.4 | unchanged | 1.8 |
| A distance penalty of 0.5 | 0.94 to 2.77 | 1.8 |

None was kept. `test_untrained_groups_blend_within_their_group_from_the_first_sync` is still false for 7 of 400 random cases. In all seven the model has 50 parameters, and a
client's group gets 0.28 to 0.30 at its first sync instead of over 0.3. No other group gets weight. I did not change the rule for that.

**Tests.** `test_pairs_with_conflicting_labels_do_as_well_as_alone` and `test_untrained_groups_blend_within_their_group_for_every_seed`, both expected to fail.
