# A late client was averaged with unrelated late clients

**Found by** following an independent tester's (a model's) [lead on clients that sync rarely](leads-on-unequal-training.md).

**Symptom.** A client with 50 rows joins three trained peers. After four passes its RMSE is about 0.4. If eight unrelated clients join with it, it gives them three quarters of its weight, and has 0.64 to 0.94 in 10 of 12 seeds.

**Cause.** All late uploads are near the initial parameters, so the strangers set the noise level. The trained peers have far less noise than that, which the rule takes for a copy's. An exception covered candidates that the update points to, but only beyond four times the nearest distance, which was again a stranger's.

**Fix.** The exception also applies from three times the client's own squared update, and scales by the noise of those candidates alone (`attention/noise.py`). The 12 seeds have 0.38 to 0.57.

**Wrong guesses.** Three attempts changed the rules for lagging clients, and hardly any error: a lag for each candidate instead of the nearest, a newcomer's median distance from its related candidates, and the newcomer's rule for every upload. The target was right, and the variance term outweighed it.

**Cost.** On 84 generated fleets from number 91000, no change of the geometric mean exceeds 0.2%, under `sync` or `fit`. One fleet is 5% worse under `sync`.

**Test.** `test_unrelated_late_clients_do_not_keep_a_late_client_from_its_group` in `tests/attention/test_independence.py`.
