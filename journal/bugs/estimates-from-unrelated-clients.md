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
