# Clients without an alike peer got the average of all

**Found by** an independent tester (a model) who tested the weights.

**Symptom.** Two regressions with opposite coefficients gave each other 0.50 for 60 passes and ended at ten times the error of training alone. Twelve independent ones did too.

**Cause.** The objective takes the distance to the nearest clients for noise. Without an alike peer, that distance is the difference between types.

## What no rule can do

Take clients with the coefficients b + d_i and exact labels. Now take alike clients with the coefficients b, the same features X_i, and the label noise X_i d_i.
Both have the same rows, so they send the same uploads. The first fleet should stay apart and the second should pool. "Each update undoes the last blend" is true of both.
A server can only go by how much the clients share, so there is a threshold, and a range of fleets on its wrong side.
[The proof, and a search for other evidence](what-uploads-cannot-show.md), cover each open case.

## Fix

`attention/kinship.py` estimates where each client would be without its blends: its upload plus a *horizon* of updates, at most 1/rate - 1. The *kinship* is the product of
that point with the neighbors' points, divided by its product with the client's own previous point. Gradient noise is in neither. A client is isolated if

- its uploads persist from one pass to the next, over at least three measurements,
- its kinship is below 0.12, plus margins for chance and for fleets of up to five, and
- most of its candidates have no related neighbors either. Otherwise the noise level is valid, and the objective judges as before.

The isolation lasts until training has undone the blends, and ends once a proposed blend has a kinship above 0.6, as it has when a peer joins.

The existing training rate is 1 under gradient noise, since a step contains the client's own noise. The horizon therefore uses a second rate, measured along the
neighbors' mean, which does not contain it. Profile version 3 holds this state.

## Measurements

`python -m experiments.weighting.ablations --fleets independent-tuning labels-tuning --variants default local` runs such fleets. I used 265 fleets of 2 to 160 clients on seed 100,
and chose the constants on them, so these are development figures.

| Fleets without alike clients | Count | Error over that of training alone, before | After | Still above 1.1 |
|---|---|---|---|---|
| `independent` regressions | 44 | 4.45 | 1.01 | 0 |
| `related` regressions, which share 30 to 70% | 14 | 3.36 | 1.88 | 8 |
| `labels`: classifiers with unrelated labels | 26 | 6.57 | 1.73 | 15 |
| `stores`: synthetic sales | 16 | 1.21 | 1.19 | 12 |

**Cost.** Of the 165 fleets with alike clients, three were wrongly split: one of three conflicting groups of classifiers with 30 rows (84% more error, about that of training alone), a pair of stores (15%),
and four classifiers (5%). Four more small classifier fleets were 4 to 8% worse, most of them also with isolation turned off. No fleet of `fedkin evaluate --fleet held-out --seeds 3` changed by more than 0.1%.

## Tried and dropped

| Attempt | Result |
|---|---|
| A threshold of 0.3 | Alike sales fleets with few rows have a kinship from 0.22 on: `large` +31%, `uniform` +7% |
| A horizon that grows only with each blend | Unrelated classifiers stayed at 5.7 times their error alone, and 4 of 14 independent fleets stayed averaged |
| The full horizon from the second sync | On recorded runs, alike classifiers fell below 0, since their first rates are too low |
| Isolating a client whose blends keep removing over half of its first update | Unrelated classifiers fell to 1.04 times their error alone, at little cost to the fleets that I had then. The existing tests of classifiers with 30 rows failed: those reach 0.55, and 0.7 in conflicting groups. At a safe bound it gained little |
| A veto by the best single neighbor | The largest neighbor is the best by its size. It only moved along the same trade-off |
| Averaging the kinship with the neighbors' | New stores of a 0.2.0 federation, whose uploads share nothing with mature ones, lost all neighbors. The majority condition replaced it |
| A threshold of 0.15 | Unrelated classifiers at 1.17 instead of 1.73, but 2 instead of 1 of 6 fleets with conflicting groups lost their gain |
| The decay or the direction of the residual | On recorded runs, neither separated distinct stores from alike ones |

The steps of a converged model are only the rounding of its residual. A rate from those could isolate alike clients late in a run (derived), so they do not count.

## Still open

- Distinct clients that share about half of their model or more stay averaged, as the synthetic stores with one chain-wide pattern do. See the argument above.
- Networks with unrelated labels learn the same features, and are often on the wrong side too.
- A pair that an earlier release had averaged stayed so at a rate of 0.03, because the horizon's rate was at least 0.04. That bound is now 0.02, and the pair's squared error falls from 0.48 to 0.045
  (`test_slow_pair_that_an_earlier_release_has_averaged_separates`). Twelve clients at 0.03 stay at 0.92. They have no first upload, and the cause is probably that their unblended ones still hold the average.
  Since the later rule they are isolated too, after a number of passes that depends on the processor's rounding: about 25 on one. So is their twin of alike clients whose uploads are only noise,
  which is the documented limit that `isolation=0` decides. `test_slow_upgraded_fleet.py` had asserted that the twin is still half pooled after 60 passes, and measured 0.512 on that processor.
  It now asserts what `fit` controls: it returns the twin's cloud model unchanged. A limit of 1 on that ratio could not fail, since even an isolation in the first pass gives 0.75.
  Eight rates within 0.0001 of 0.03 give 0.44 to 0.53, so the limit is 0.6. After 15 passes, before any of them is isolated, it is 0.05.
- The other side proved far larger than the cost above. [Its fix](alike-clients-with-little-data-isolated.md) restricts the isolation, and has the later figures.

**Tests.** `tests/attention/test_kinship.py`. The first two open cases are in `tests/known_issues/test_weights.py`.

**Since 0.5.0** these cases have ordinary tests; see [pooling when in doubt](../pooling-in-doubt.md#known-issues-of-040).
