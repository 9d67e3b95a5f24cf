# A fleet whose first uploads came from little data stayed isolated

**Found by** an independent tester (a model) who tested the clients. No release had it: it came with the [consensus test](alike-clients-with-little-data-isolated.md).

**Symptom.** 30 alike clients with noisy labels started with 5 rows and gained 5 in each sync. All trained alone, at a squared error of 18 instead of 0.6 to 3.0 in 0.3.0.

**Cause.** The consensus used each client's first trained upload for good.

**Fix.** Once an isolated client's training has undone its blends, its upload replaces the stored one if their cosine is below 0.4. The tester's fleets ended at 0.45 to 2.65.

**Tried and dropped.** Replacing it at every sync: with fewer rows than features, training never undoes a blend in the other directions, and that remainder was a consensus. Such distinct fleets went from 1.02 to up to 1.44 times their error alone.
Replacing it for networks: alone they learn the same features, and small fleets with unrelated labels went from 1.0 to 2.0. So the change must be 16 times the initial parameters' squared norm.

A bound of 0.65 also frees clients that become alike and keep their label noise. But noisy gradients then replace most first uploads, and four more of 80 distinct fleets were averaged.

**Cost.** A distinct fleet with noisy gradients gets a second test, and three of 178 fleets of distinct stores passed it.

**Still open.** Those clients that become alike have [their own fix](noisy-clients-that-become-alike-stay-isolated.md). Blended clients have no upload without a blend, so clients that were alike and all become distinct stay averaged, as in 0.3.0.

**Tests.** `test_alike_clients_pool_although_their_first_data_was_small_or_distinct` in `tests/attention/test_consensus.py`. The open cases are in `tests/known_issues/test_weights.py`.

**Since 0.5.0** these cases have ordinary tests; see [pooling when in doubt](../pooling-in-doubt.md#known-issues-of-040).
