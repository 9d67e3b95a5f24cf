# The weights depended on clients that have nothing to do with the client

**Found by** an independent tester (a model) who tested the weights, as nine separate bugs.

**Cause.** Each estimate of the rule was taken from whoever was a candidate, and a missing value counted as zero. The fleets on which the rule was developed have clients that all train, at one pace and with similar noise, so nothing showed it.

| Estimate | Was taken from | Bug |
|---|---|---|
| Noise level | Distant and idle clients | [Precise clients](precise-clients-remove-other-groups-peers.md) |
| Noise level | The outlier itself | [A broken peer](broken-only-peer-gets-half-the-weight.md) |
| Noise level | Uploads that cannot follow | [Frozen uploads](frozen-uploads-stop-training.md) |
| Rate | The client, while the level was its peers' | [An idle client](idle-client-gets-fleet-average.md) |
| Consensus | Another group | [A new group](new-group-ends-every-isolation.md) |
| Kinship | A blend of unrelated clients | [New peers](isolation-outlasts-new-peers.md), [pairs](pair-member-isolated.md) |
| Size | A blend, a missing direction, an unrelated client | [`--like`](like-client-counts-as-large.md), [directions](missing-directions-remove-neighbors.md), [stated sizes](stated-size-amplifies-unlike-client.md) |
| Chance | Elements that carry nothing | [Rounding](rounding-moves-weights-of-new-stores.md) |

**Tests.** `tests/attention/test_independence.py` states the properties on seeded fleets.
Each of the five has cases that fail on 0.5.0. The tests on converged peers, changed data, idle groups and noisy groups pass there too, and failed for drafts of the fixes or guard against them.

## Cost

Errors against 0.5.0, at seeds that chose nothing.

| Fleets | Change |
|---|---|
| 420 generated fleets under `sync`, from number 82000 | -0.3% in the geometric mean. One is over 10% worse (22%), and six are over 10% better |
| The 11 held-out fleets, seeds 81 and 82 | -0.03% in the mean, from -1.0 to +0.5%. The newcomers of `short-newcomers-deep` lose 3% |
| The 210 documented fleets, over the best baseline: median, 90th percentile, worst | `sync` from 1.055, 1.80, 3.45 to 1.053, 1.83, 3.58. `fit` from 1.014, 1.17, 3.19 to 1.012, 1.18, 3.34 |
| 20 stores with 84 days of sales, one seed | Rossmann +0.5%, orange juice +0.3%, Favorita 0.0% |
| Rossmann, 30 stores, 14 rounds, one seed of `evaluate --gains` | New stores from 7.06 to 6.96%, their first holidays from 10.88 to 9.76%, mature stores from 4.82 to 4.89% |

Choosing an upload's weights takes about 137 µs instead of 118 (`round_speed 12000`, rounds of 8, two runs each on a busy machine).

Single fleets say little. Changing `extrapolation` from 1.8 to 1.81 in 0.5.0 multiplies one fleet's error by 2.66, because an isolation begins or ends.

## Open: distinct clients that agree by chance

Twelve independent clients stay averaged in 7 of 200 seeded fleets, at 2 to 3 times their RMSE alone. In some, the first uploads agree by over 2.5 standard deviations, which alike noisy clients do too.
In the others, isolated clients replace their first upload with a later one that still holds a remainder of their blends. Requiring 4 or 6 times 1 / rate syncs before that left 5 of 200, partly other ones, and was not kept.
`test_distinct_clients_whose_first_uploads_agree_by_chance_do_as_well_as_alone` is an expected failure.

`tests/attention/test_open_cases.py` has expected failures for five older cases, on which no new attempt was made.
