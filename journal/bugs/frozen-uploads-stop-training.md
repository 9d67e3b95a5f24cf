# Uploads of offline peers undid every pass of a client

**Found by** an independent tester (a model) who tested the weights.

**Symptom.** After four passes, five of six alike clients went offline. Their uploads kept 0.65 of the weight for 200 passes, and the sixth stayed at an RMSE of 0.67, against 0.11 alone. A client that synced 50 times as often as its peers had 2.2 to 3.1 times its error alone.

**Cause.** The model never got farther from the frozen uploads than one update, so that distance was the noise level. The age term grows with a logarithm, and counts the fleet's passes instead of the client's syncs.

**Fix.** `attention/staleness.py` removes a candidate if the client has synced about 8 times since its upload, and the way from it to the client's own optimum is more than noise. That is so if the candidate's last updates point along it, or if it is far longer than the candidate's own deviation.
It also removes a candidate that is over 4 of its updates behind and heads for the client. The client's mean interval is in two bytes that were padding, so the profile keeps its version and size, and nodes of 0.5.0 read it.

**Why not age alone.** Frozen uploads of a group that had converged are still useful: a client with 150 fixed rows has 0.32 with them and 0.49 without.

**Failed attempts.**

- A cost in the objective that rose from 4 to 12 syncs. The frozen uploads had no weight, but still set the noise level, at which an unrelated group got 0.08. The error stayed at 0.49.
- Measuring a young candidate's deviation with the client's horizon. One noisy update times 30 explained any distance.
- Measuring a converged candidate's deviation with its own horizon only. The client's horizon drifts up when its steps vanish, and one group of three lost its useful uploads.
- Removing candidates from 2 updates behind. Pairs with conflicting labels then had an error rate of 0.160 instead of 0.130.

**Open.** If the slow clients have hardly trained at all, each new upload of theirs pulls the frequent client back for 8 syncs. Its mean error is 1.0 to 3.1 times that alone, and was 1.7 to 6.7 times.
`test_client_that_syncs_far_more_often_than_untrained_peers_does_as_well_as_alone` is an expected failure.

**Test.** The three tests on frozen uploads, and `test_client_that_syncs_far_more_often_than_its_peers_does_as_well_as_alone`, in `tests/attention/test_independence.py`.

The common cause and the cost of all these fixes are in [estimates from unrelated clients](estimates-from-unrelated-clients.md).
