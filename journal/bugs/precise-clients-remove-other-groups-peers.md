# Five alike clients lost each other beside 20 unrelated, larger ones

**Found by** an independent tester (a model) who tested the weights.

**Symptom.** The five had no peer in 20 passes, and an RMSE of 0.50 instead of 0.33.

**Cause.** The noise level was the median noise of the 36 nearest candidates, however distant. The majority's was 300 times lower, so each peer looked 300 noise levels away.

**Fix.** `attention/noise.py` takes the median over the candidates within 4 times the nearest squared distance. Uploads without training are left out, since idle clients have no noise. With them in the nearer median, the active members of their group lost each other.

**What the fix broke on the way.** Three other parts had relied on the fleet-wide level.

- Six clients that joined late together ended at 1.17 times the fleet's error instead of 1.00. Their level was now their own, and the converged fleet's low noise counted as that of copies. Distant candidates that the update points to are now scaled to the level.
  I first suspected the distance penalty, and lifted it for each such candidate. That changed nothing. Scaling all distant candidates gave an unrelated group 0.08 of a lone client's weight.
- Twelve distinct clients beside a noisy group had 2 to 3 times their error alone, instead of 1.02. The isolation asked whether most of the shortlist is related, to know whether the level is real noise. It now asks that of the same near clients.
- That exposed [a pair's wrong isolation](pair-member-isolated.md), which the distant clients had hidden.

**Test.** `test_distant_clients_hardly_change_the_weights_of_a_group` and `test_active_clients_keep_each_other_while_most_of_their_group_idles` in `tests/attention/test_independence.py`.

The common cause and the cost of all these fixes are in [estimates from unrelated clients](estimates-from-unrelated-clients.md).
