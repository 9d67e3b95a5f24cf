# In a fleet of two, a diverged upload got half of the weight

**Found by** an independent tester (a model) who tested the weights.

**Symptom.** The healthy client's RMSE went from 0.11 to above 2.

**Cause.** With one candidate, the median noise is that candidate's own. The outlier defined the unit in which it was judged.

**Fix.** If one or two peers have over 8 times the client's previous noise plus its squared update, that sum is the noise level. The client's stored noise cannot rise meanwhile. At first it could, which [merged changed pairs](pair-merges-again-after-data-change.md).

**Failed attempts.** A level of 16 times that sum left enough weight for an RMSE of 0.16 to 0.20. A growth of 2 or 1.25 for each upload accepted the peer before it had recovered.

**Test.** `test_broken_upload_of_the_only_peer_gets_no_weight` in `tests/attention/test_independence.py`.

The common cause and the cost of all these fixes are in [estimates from unrelated clients](estimates-from-unrelated-clients.md).
