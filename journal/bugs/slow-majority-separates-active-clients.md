# Active clients lost their group if most of it trained slowly

**Found by** a maintainer (a model) who tried the neighboring cases of [another fix](distinct-clients-beside-group-stay-averaged.md). [The estimates from peers](estimates-from-unrelated-clients.md) probably caused it.

**Symptom.** In one of two groups of ten, seven clients lower their learning rate to a tenth. The other three lost all neighbors, and had an RMSE of 0.49, against 0.33 with 0.5.0 and 0.52 alone.

**Cause.** The slow clients' noise was the peers' median, and their updates were too large to count as idle. 0.5.0 took the median over both groups, and failed likewise with a single group.

**Fix.** `_find_slow_members` in `attention/noise.py` removes them from the peers if they are of the client's own group: without the client's blends they are nearer than its other peers, and have most of its model.

**Measured** as the geometric mean of the RMSE over that alone, in 50 fleets of each kind that chose nothing. The slow clients have 3 to 30% of the rate.

| Clients | Before | After |
|---|---|---|
| Active ones of a slow group | 0.836 | 0.797 |
| Noisy members of a precise group | 0.724 | 0.704 |
| Distinct ones beside a precise group | 1.035 | 1.035 |
| Distinct ones beside a slow group | 1.122 | 1.141 |

With [the repair for noisy clients](distinct-clients-beside-group-stay-averaged.md), 168 generated fleets have 1.0002 times their earlier error, and at most 1.04.

**Cost.** One of the 50 fleets of distinct clients beside a slow group rose from 1.04 to 2.18.

**Failed attempts,** on 40 development fleets of each kind.

| Attempt | Result |
|---|---|
| `max_idle_distance_ratio` 0.02 instead of 0.0003 | Distinct clients rose from 1.15 to 1.20, one fleet from 1.0 to 2.3 |
| Peers with under a third of the client's rate do not count | It repaired one of four affected fleets, and distinct clients beside a slow group rose from 1.0 to 5.2 in one |
| The fix without the bound on the model's share | A hardly trained group is near the origin, and so nearer to distinct clients too: 1.0 to 2.2 in one fleet |

**Still open.** A single active client has no other peer to measure, and clients that were the only fast ones from the start can still lose each other.
Since [a later repair](noisy-member-displaces-precise-group.md), two active clients are too few as well.

**Test.** `test_active_clients_keep_each_other_while_most_of_their_group_trains_slowly`.
