# Drift, and the previous residual

## Problem

Under the rule of 0.2.0 ([one-objective.md](one-objective.md)), twelve classifiers with one distribution of handwritten digits ended at an error of 9.5%, and
FedAvg at 6.9%. Fifteen types of 8 stores closed 42% of their gap to the oracle. The first wants more pooling and the second less, and each
constant that I changed moved along that trade-off.

No development fleet had shown the first fault: all were regressions that level off early. So I added families of random fleets
(`experiments/weighting/classification.py` and `random_sales.py`). Unless stated otherwise, a number is the mean change in error, in percent, against
0.2.0's rule on 16 to 120 development fleets of a family. They come from a copy of the rule with switches, which gave the same errors as the product.

| Family | Fleets |
|---|---|
| `alike`, `skewed`, `conflicting` | 6 to 24 classifiers with one distribution, with other class frequencies in each group, or with swapped labels |
| `uniform`, `few`, `many`, `large` | Synthetic sales: one type, a few small ones, many small ones, or large ones with few rows |

## Oracles for alike clients

I assumed that perfect pooling would equal FedAvg. It does not while the error still falls. A FedAvg client starts each round from the current model.
A fedkin client starts from the model of its last sync, and the uploads that it blends are older still. With 70% online, the plain mean of the latest
uploads advances by one update in about 2.4 rounds (derived). These oracles know that all clients are alike. The error is in percent above FedAvg's on 40
held-out fleets each, with the number of fleets within 3% in parentheses:

| | `alike` | `uniform` |
|---|---|---|
| 0.2.0 | 12.2 (8) | 2.2 (25) |
| **This rule** | 8.8 (10) | 1.9 (26) |
| Oracle: the mean of all latest uploads | 13.7 (7) | 3.1 (23) |
| Oracle: weights exp(-age in passes) | 8.8 (9) | 2.0 (25) |
| That, and the client starts from its blend plus half of the blend's last step | 1.5 (27) | 1.1 (36) |

So the rule now equals an oracle that prefers fresh uploads, and **the goal of 3% is missed for classifiers**. On the digits it went from 9.5% to 8.2 to 8.8%
over three sync orders. These oracles were 13% or more above FedAvg there, but [a fresher one](#the-digits-again) is not.

Two changes of design go further. Negative weights on stale uploads gained 9.0 of the 14.1 points by which FedAvg led on the development fleets, where positive ones
gained 6.9. Twice that strength cost `uniform` 4.5, and three times diverged; they can also make a variance negative. Momentum, the last row, closes the gap. But
that start is no weighted sum of the latest uploads, so it breaks the lineage, or else it changes the caller's training loop. It is the variant `pool with momentum` of
`ablations`, and I did not try it on unlike clients.

## A search that failed

I made six coefficients of the objective log-linear in nine statistics of the client, added 24 terms for pairs, and ran an evolution strategy on the 94 parameters
for 9,000 pairs of runs. It gained 2.0 on `alike` and 1.8 on `many`, and its parameters were mostly a random walk. One change at a time took two minutes and said more:

| Change alone | `alike` | `skewed` | `conflicting` | Quadratic | `few` | `many` |
|---|---|---|---|---|---|---|
| Variance penalty x 2.7 | -1.3 | -3.4 | +25.3 | +5.6 | +6.7 | +7.5 |
| Variance that grows with the age | -2.8 | -1.6 | -1.2 | +2.0 | +0.3 | +0.2 |
| Distance penalty / 7 | -2.4 | -1.1 | -1.7 | 0.0 | +0.3 | +3.0 |
| No penalty on noisy uploads | -2.1 | -0.5 | -0.7 | -0.2 | -0.1 | -0.6 |
| The previous residual in the target | +7.5 | +4.6 | +1.1 | +1.2 | +1.0 | -4.4 |
| A penalty on the log distance between cloud models | +3.4 | +2.6 | -0.4 | +1.1 | +2.8 | -2.3 |
| Agreement of residuals also at rate 1 | +2.3 | +1.9 | -0.4 | +0.3 | -0.3 | -1.6 |

Each helps one kind of fleet and harms another, so the rule needed a statistic that tells the kinds apart. Of eleven, one did.

## Drift

The *drift* is the agreement between a client's update and the last steps of the candidates' models. As a cosine it was 0.17 to 0.23 in the median classifier fleet, and
at most 0.03 in the others: the classifiers are still descending together. Then a stale upload is behind, a distant one is mostly ahead or behind, and a large
update comes from a client with hard examples, which the old rule shut out until it trained alone with a self weight of 0.98.

So exp(20 x drift) divides the distance penalty and the penalty on noisy uploads, and is the base of a weight on freshness. Profiles already held the signs of each
step, for the training rate. The drift is 16 bit counts for each candidate. One standard deviation of chance is subtracted, since the steps of a type are nearly
the same vector and chance does not average out. That costs the digits about 2.5 points, and keeps well-separated groups apart.

| Also tried | `alike` | `skewed` | `conflicting` | Why not |
|---|---|---|---|---|
| The chosen form, at that stage | -3.9 | -5.7 | -1.1 | |
| The drift also scales the bias term | -5.0 | -6.7 | +2.5 | 10 of 120 conflicting fleets were over 20 worse, against 2. |
| That, with each candidate's own drift | -4.6 | -4.9 | +8.0 | I expected it to protect conflicting groups, which were at +3.5 in that run without it. |
| The drift also removes the extrapolation | -4.6 | -6.8 | +1.1 | The same trade-off. |
| The client's own step instead of the candidates' | -4.2 | -4.4 | -0.4 | The candidates' gave -4.7, -4.7 and -1.3 in that run. |
| No penalty on noisy uploads, at any drift | | | | Nearer clients no longer weighed more, and a property test failed. |

Early on, conflicting groups descend together too. They separate when the drift ends, which is later than before, and a few stay merged.

## The previous residual

Among many small types, the noise of one update exceeds the distance between two types. The residual of the previous sync points the same way with other gradient noise, and
the profile has it. It is added to the target. A running mean *instead of* the update had slowed adaptation ([weighting-rule.md](weighting-rule.md)); the sum does not.
With a larger extrapolation instead, `many` gained 2.2 and not 3.7.

It must be off where it only fits noise. Each factor on it answers one failure:

| Factor | Without it |
|---|---|
| The candidate count | `uniform` +2.0 |
| The dimension of the updates | The least-squares fleets +4.7 against +0.8 |
| The rate, and the noise level over the residual's energy | A client of a well-separated group gave 1% to another, and a test failed. |
| The *spread* of the candidates' models | `large` +1.0 |

I found the last one only because a held-out fleet, `two-types`, was 0.9 worse. I then built `large` to reproduce that, chose the factor there, and judged again on new seeds and new
random fleets. A second look showed the held-out `large` at +0.4, and I lowered `spread_gain` from 3 to 2, again on the development fleets. So the results below are a third look.

## The digits again

A second attempt took the twelve digit classifiers alone: 30 rows each, 100 rounds, six sync orders. FedAvg ends at 6.7% and the rule at 8.7%. The aim was within a tenth of FedAvg.

I had taken the oracle above for a bound, which was wrong. `FreshPool` with a freshness of 0, 1, 2, 3 and 5 ends at 8.6, 7.9, 7.5, 7.3 and 7.4%. FedAvg itself is still at 8.1% in round 60, so the
result depends on who reaches the last drop first. A freshness of 3 suits only this fleet: on the 24 `alike` development fleets it is 3.3% worse than the rule, and on `uniform` 2.9%.

The rule also has a fault of its own, since it ends at 8.4% with every client online. One client with hard examples leaves from round 30, and reaches a self weight of 0.86 and 15 times the others' noise. By then
the drift is 0.04, close to chance. I tried to keep that client, and to prefer fresh uploads sooner. `g` is exp(20 x drift). The last three columns are the mean change against the rule in percent, with the worst fleet in parentheses.

| Change alone | Digits, % | `alike` | `skewed` | `conflicting` |
|---|---|---|---|---|
| The bias is measured in the client's own noise, up to `g N` | 8.5 | -0.4 | -0.4 | +2.1 (+22) |
| That noise squared, up to `g² N` | 8.5 | -0.9 | -1.8 | +7.2 (+66) |
| The bias is divided by `sqrt(g)` | 8.5 | -0.7 | -0.5 | +28.5 (+315) |
| The self penalty times `sqrt(g)` | 8.5 | +0.1 | -1.7 | +2.8 (+20) |
| An age penalty of 8 or 20 | 8.7, 8.8 | | | |
| A drift gain of 60, the bias divided by `g`, and an age penalty of 15 | 7.9 | +13.4 (+81) | +10.5 (+57) | +60.9 (+309) |

The last row meets the aim on one sync order (7.4% against 6.9%), and it is the worst rule of all elsewhere. Nothing was kept. What closes the gap on all alike fleets is still momentum, which the lineage cannot express.

## What each change gains alone

`python -m experiments.weighting.ablations --fleets alike-tuning ... --variants "no drift" ...`: the mean change against the final rule, on 24 fleets each.

| Without | `alike` | `skewed` | `conflicting` | `many` | `large` |
|---|---|---|---|---|---|
| The drift | +3.8 | +6.7 | +0.9 | +0.1 | +0.1 |
| The previous residual | -0.2 | -0.8 | -0.2 | +4.2 | -0.3 |
| Its spread factor | +0.1 | +0.1 | -0.2 | -0.2 | +1.1 |
| The self penalty of 1.6 instead of 1.3 | +0.8 | +1.3 | -0.3 | -0.4 | +0.4 |

## Held-out results

Against commit 2098167, with `--baseline`. The named fleets ran on seeds 11 to 18, and each random fleet once.

| Fleets | Mean | Worst |
|---|---|---|
| The 11 named ones | -0.8 | +0.2 |
| Of those, `many-small-types` | -4.8 | |
| 40 `alike` | -2.6 | +8.7 |
| 40 `skewed` | -4.0 | +6.5 |
| 40 `conflicting` | +0.3 | +62, then +15 and +6 |
| 40 `uniform` | -0.3 | +0.4 |
| 40 `few` | -0.4 | +2.0 |
| 40 `many` | -2.5 | +1.2 |
| 40 `large` | +0.2 | +2.2 |
| 60 quadratic | -0.2 | +2.4 |
| Four real chains, 25 stores or all, by group of stores | 0.0 | +0.2 |

Small fleets are chaotic. `small-subtle-deep` is 0.7 worse on the seeds 1 to 3 of the manual's table, and 0.1 worse on the seeds 1 to 30.

LoRA (`python -m experiments.weighting.lora`, accuracy in percent, three seeds). I could not reproduce a reported 76% against FedAvg's 83%. A lower learning
rate gives the one case in which FedAvg leads.

| Own share, learning rate | Local | FedAvg | 0.2.0 | This rule |
|---|---|---|---|---|
| 0.4, 0.005 | 52.7 | 66.1 | 69.2 | 69.1 |
| 0.75, 0.005 | 64.7 | 67.0 | 71.0 | 70.7 |
| 0.4, 0.001 | 53.0 | 69.2 | 67.6 | 68.3 |

## The baselines of the manual's table

RMSE over seeds 1 to 3. docs/quality.md shows the best of these four.

| Fleet | Fine-tuned FedAvg | FedAMP | HeurFedAMP | FedAGHN |
|---|---|---|---|---|
| `many-small-types` | 0.572 | 0.534 | 0.575 | 0.580 |
| `two-types` | 0.508 | 0.459 | 0.475 | 0.451 |
| `hierarchy` | 0.567 | 0.460 | 0.476 | 0.517 |
| `ring-slow` | 0.562 | 0.509 | 0.507 | 0.519 |
| `plane-deep` | 0.577 | 0.595 | 0.577 | 0.600 |
| `changes-linear` | 0.574 | 0.473 | 0.462 | 0.508 |
| `short-newcomers-deep` | 0.580 | 0.544 | 0.534 | 0.559 |
| `histories-sgd` | 0.551 | 0.576 | 0.516 | 0.543 |
| `outages-factorized` | 0.592 | 0.479 | 0.576 | 0.568 |
| `small-fleet-linear` | 0.515 | 0.494 | 0.480 | 0.491 |
| `small-subtle-deep` | 0.537 | 0.487 | 0.490 | 0.487 |

| Subgroup | Local | Fine-tuned | fedkin | Oracle | Mostly on their type at the fifth sync |
|---|---|---|---|---|---|
| Changed type | 0.899 | 0.573 | 0.420 | 0.420 | 48 of 48 |
| New, with 15 rows | 0.962 | 0.666 | 0.538 | 0.470 | 37 of 69 |
| Short history | 1.006 | 0.592 | 0.488 | 0.467 | |
| One of a kind | 0.599 | 0.554 | 0.586 | 0.595 | |
