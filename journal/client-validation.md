# The client validates the blend

## Problem

Distinct clients and alike, noisy clients can send the same uploads. `tests/client/test_fit_quality.py` builds such twins: adding residuals that are orthogonal to a regression's
features changes no gradient, but turns differences between clients into noise. One twin needs no blend and the other the full blend, so no rule on the server serves both.
Release 0.4.0 gave the distinct ones 2 to 10 times their error alone. Only the rows differ, so the client has to decide.

Figures are a fleet's mean test error over that of the best of local training, FedAvg and fine-tuned FedAvg, as geometric mean / worst fleet. The first and the last baseline stop at their lowest test error.

## Fixed rows

Prototypes, on 204 fleets with equal row counts:

| Option | Result | Remark |
|---|---|---|
| Release 0.4.0 | 1.250 / 11.9 | |
| Interpolate upload and blend, on a permanent 20% holdout | 1.081 / 2.18 | The whole pool loses the held-out rows: 5 to 7% on alike classifiers |
| Choose among the own upload, a narrow and a wide blend | 1.073 / 2.18 | The same, and a second download |
| A shadow model that trains alone | 1.045 / 2.25 | |
| Upload the results of two halves of the rows | 1.050 / 2.79 | The only one that corrects the served model, but another tuned threshold and a protocol change |
| **Cross-validated fine-tuning** | 1.018 / 2.05 | Changes no upload, so callers of `sync` and `fit` can share a federation |

The prototype searched once, after the last round. `fit` must be right after every call, and a search costs up to 768 passes. So searches have a budget, and each call between them
compares the stored model with the current blend on all rows, less the optimism that the search measured. Otherwise a model fine-tuned from an early, poor blend would stay in use after the blend has passed it.

Each change alone, on 67 development fleets of `experiments/weighting/regret.py` with at most 20 clients:

| Variant | Result | Extra passes per call |
|---|---|---|
| 2 standard errors, budget 48, up to 16 n passes in call n | 1.074 / 2.29 | 24 |
| 1 standard error | 1.068 / 1.85 | 24 |
| Four private weights instead of two | 1.071 / 2.29 | 26 |
| Budget 16 | 1.081 / 2.81 | 13 |
| Up to 4 n passes | 1.071 / 1.91 | 21 |

The threshold is 1.5: the folds favor the blend, which has trained on them, but without any threshold the prototype lost 4% on alike classifiers.
A running mean of the blends as a further candidate should have removed minibatch noise. It gained nothing (1.075 against 1.076 on 94 fleets), and was dropped.

## New rows

New rows are an unbiased test set for every model of the previous call. `fit` keeps four private models that follow the blend at different rates, and takes the best lower confidence bound of their discounted gains.
On 82 development fleets with sliding or growing windows:

| Variant | Geometric mean | Extra passes per call |
|---|---|---|
| Treat the rows as fixed | 1.100 | 24 |
| Only a model that trains alone | 1.061 | 3 |
| **Four models** | 1.038 | 10 |

Each change alone, from an earlier setting of the four that scored 1.039: without `anchored` 1.058, with 2 or 16 passes for it 1.052 and 1.040; without `smoothed` 1.042;
without `adapted` 1.039, and with a slower one of 3 passes 1.036; no confidence bound 1.042; a longer or shorter memory of gains 1.035 and 1.041. So `adapted` is the first to delete if passes are scarce.
Negative private weights, which extrapolate, were meant to make up for the blend's lag behind synchronous FedAvg, and changed nothing.

Scoring only the previous call's models was wrong for first arrivals. The first client's blend is its own upload and scores well, and its next blend is an average of unrelated clients:
it predicted with 17 times its own error for one call. A new blend that is significantly worse on the new rows, although it has seen them, now counts at once.

## Repeating a call

`fit` records the client's highest sequence before its sync, and counts the call only in its last write. A repeated call reads the cloud model, which completes a pending upload, and skips training
if that model has a higher sequence. Repeating equal parameters, as `sync` does, would have needed a deterministic `train` or another stored model.

## What remains

On 210 fresh fleets (`--first 20000 --count 15`) under the rule of 0.4.0, `fit` took the median from 1.054 to 1.016, the 90th percentile from 1.85 to 1.17, and the fleets above 1.15 from 68 to 27.
The worst stayed at 3.70. The goals were a median of 1.0 and a worst fleet of 1.15. [quality.md](../docs/quality.md) has the current figures.

- The five worst fleets have alike clients. A client cannot recover from its own rows what the server did not pool. 12 of the 27 have a few large clients among many small ones, where FedAvg knows the row counts.
- With fixed rows and 2 to 5 clients, the blend memorizes the validation rows, and wins against a better model that stopped early (1.57 on a development fleet).
