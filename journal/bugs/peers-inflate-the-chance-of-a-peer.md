# Several peers that joined ended no isolation

**Found by** the property test of a peer's arrival, at more seeds. [A stricter bound](partly-alike-client-prevents-isolation.md) had made it frequent.

**Symptom.** The property failed at 13 of 80 seeds. In the worst, three peers with a cosine of 0.82 joined, and the client had no neighbor for 50 passes.

**Cause.** A peer had to exceed the median cosine by a minimum *plus* chance, and chance came from the spread of all candidates' cosines. Three peers among eight candidates widen that spread, so the bound was 0.98.
The sum also made the required similarity depend on the model's size.

**Fix.** The similarity and its significance are separate conditions: a peer exceeds the median by 0.62 of the rest, and by chance. The property fails at 4 of 96 seeds.
In two a single peer takes a few more passes, in one the first uploads [agree by chance](estimates-from-unrelated-clients.md#open-distinct-clients-that-agree-by-chance), and in one the client stays isolated.

**Cost.** Pairs with a true cosine of 0.6 have 3.67 times their RMSE alone in the mean of 24 seeds (0.5.0: 3.59). A noisy peer has about that cosine too, so every bound trades one for the other:

| Bound | Failing seeds of 96 | Pairs |
|---|---|---|
| 0.60 | 3 | 3.75 |
| 0.62 | 4 | 3.67 |
| 0.64 | 5 | 3.56 |

**Failed attempt.** Adding only the chance of independent elements to 0.45 or 0.5 failed at 8 and 11 of 80 seeds.

**Test.** `test_isolation_ends_within_a_few_syncs_of_the_arrival_of_peers` now has 33 seeds instead of 6. Six of them fail without the fix.
