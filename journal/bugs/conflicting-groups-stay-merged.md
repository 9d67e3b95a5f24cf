# Conflicting groups stay merged

**Found by** the rule's own development runs, and shown on a cluster by an independent tester (a model) who tested the weights.

**Symptom.** Twelve classifiers in six pairs that rotate four of ten labels end at about twice the error of training alone.

**Cause.** The groups descend together and are pooled, and their difference then counts as noise. Each blend resets a client to nearly the common model, so uploads differ by one update, and by more through their ages.
The updates themselves were clear in every pass that I printed: the squared distance of another group's was 1.4 to 5 times the mate's.

**Fix.** Noise is independent between clients, so a deviation that a peer reproduces is none. `attention/peers.py` centers the latest updates of the 48 nearest candidates. If a near one has a cosine above 0.3 with the client's,
those with under half of it are removed before the objective runs. With a difference B and noise v, the cosine is B / (B + v), and a pair beats the fleet from B = v / 2, or 1/3.
Twelve fleets now have 0.56 to 0.87 of their error alone. [Other families](what-uploads-cannot-show.md#the-rule-on-held-out-fleets) barely change.

Each of these conditions answers a failure that I saw:

| Condition | Without it |
|---|---|
| Only updates that resemble their predecessors count | First updates are long and alike, and split an alike fleet by arrival order |
| Longer updates weigh less in the center, and only a near candidate is evidence | A newcomer gave all others a common deviation, and its isolated peer never chose it |
| The position includes 0.3 rates of the upload | In a prototype, conflicting classifiers gained 7% instead of 10%. With about a whole rate, a sales fleet lost 5% |
| A distant candidate stays only if the update points to it | With all distant ones kept, the pairs merged again: 1.2 to 3 times their error alone |

**Cost.** Profile version 4 has 144 more bytes, mostly the update in two bits per element. New stores share a deviation too: in `test_new_stores_learn_from_mature_stores_of_their_type`,
mature stores get 48% instead of 63% of their neighbor weight, and their error rises by 0.6%. Near the threshold the decision alternates, so pairs that were already merged took about 25 passes to separate.

**Earlier attempts,** as the error over that of training alone on eight such fleets:

| Change | Range | Median |
|---|---|---|
| None, with the new isolation | 0.92 to 2.59 | 1.8 |
| No drift term, which [costs alike classifiers 4 to 7%](../drift.md) | 0.67 to 1.82 | 1.4 |
| Isolation below a kinship of 0.4 | unchanged | 1.8 |
| A distance penalty of 0.5 | 0.94 to 2.77 | 1.8 |

None was kept.

**Untrained groups.** `test_untrained_groups_blend_within_their_group_from_the_first_sync` was false for 19 of 1,500 random cases, all with 50 parameters. In 17, a client's only peer had synced among unlike clients.
Its noise was capped by the distance, which is twice the true noise. A noise above 50 distances now counts as half of the distance. A bound of 4 also caught new stores, and failed the test of those above.
The other two cases are open: in the second pass of 4 or 6 clients, a group gets 0.25 or 0.29 instead of over 0.3, and no other group gets weight.

**Tests.** `tests/attention/test_peers.py`, `select_reference_peers` in `reference.py`, and `test_untrained_groups_blend_within_their_group_for_every_seed`.
