# Training for hundreds of rounds on unchanged sales

## Problem

A store syncs about a hundred times a day on nearly the same data, so the model that matters is the fixed point. With 16 weeks of
orange juice, fedkin's WAPE went from 50.35 at round 3 to 55.18 at round 300, and with 8 weeks of Rossmann from 12.07 to 13.22.
[An earlier entry](real-data.md) blamed the weights and found that a stronger pull toward the initial parameters gained nothing.

## Method

Choices were made on validation windows that end before the test periods: 6 to 8 windows for short orange juice histories and 4 for
full ones, 6 to 14 and 4 to 6 for Rossmann, and two seeds of the demo's fleet. Figures are mean WAPE in percent, of one run per window.
Each table has its own reference row, since the windows changed. The test periods were run once, after the last change.

The runs used the real attention code and a throwaway C copy of the training step on presampled examples, which took about 10 s per
setting where the JAX code takes minutes.

## Diagnosis

Squared distance of the fleet's mean model from the initial parameters, on the first validation window:

| Round | Juice: linear | embedding | interaction | WAPE | Rossmann: linear | hidden and output | WAPE |
|---|---|---|---|---|---|---|---|
| 5 | 0.12 | 0.53 | 0.27 | 45.3 | 0.12 | 0.01 | 11.6 |
| 60 | 0.15 | 0.88 | 0.98 | 46.7 | 0.19 | 0.03 | 12.7 |
| 200 | 0.15 | 1.38 | 1.81 | 47.1 | 0.24 | 0.09 | 13.6 |

The mean of all models lost almost as much as the models did (45.2 to 46.5, and 12.5 to 14.7). So most of the drift is common to the
chain, and no weights can remove it. The rest comes from [cliques](cliques.md). Three faults were in the forecaster:

1. **The prior was added after the gradient gains.** The interaction's gradient is multiplied by 8 and the embedding's by half the product
   count, so their prior was that much weaker than intended. Scaling all priors together hid this, since it also shrank the price effect.
2. **The prior ignored the noise.** The residual variance is 0.2 for juice and 0.02 for Rossmann.
3. **Date features identify dates.** Within 8 weeks, the annual harmonics fit the chain's good and bad weeks, and extrapolate them.

A fourth had not shown yet. Date effects learned so slowly that 300 rounds did not reach their fixed point. With a gain of 20 they did,
and Rossmann with full histories went from 10.05 to 11.64. A real chain would have arrived there within weeks.

| FedAvg at round 150, one prior at a time | Juice, short | Rossmann, short | Juice, full |
|---|---|---|---|
| Reference | 47.97 | 15.45 | 45.43 |
| All priors times 3 | 47.02 | 15.83 | 45.55 |
| All priors times 10 | 47.68 | 16.35 | 46.19 |
| Embedding times 10 | 46.52 | 15.43 | 45.76 |
| Interaction times 10 | 46.74 | 15.45 | 45.64 |
| Hidden layers times 10 | 49.02 | 15.38 | 45.69 |
| Lag inputs times 10 | 47.88 | 15.53 | 45.76 |
| Season inputs times 10 | 47.94 | 16.89 | 45.40 |
| Half the learning rate | 47.73 | 15.75 | 45.80 |

**A wrong guess:** from that table the season inputs looked useful with 8 weeks of sales. Two of the six Rossmann windows happened to reward
the extrapolation. Over 14 windows a prior 100 times stronger gained 0.8, and in the worst window it took 50.5 to 33.8.

## Decision: a textbook MAP estimate

Each tensor's prior weight is noise variance / (observation count x prior variance), applied before the gain. The gains then change only the speed.

| fedkin at round 150, cumulative | Juice, short | Rossmann, short | Demo |
|---|---|---|---|
| Weight 0.2 / periods after the gains, as before | not run on these windows | not run on these windows | 16.23 |
| Scaled by the noise, 3 times more on the product tensors | 45.84 | 16.38 | 16.60 |
| Season inputs frozen under a year; hidden gain growing with the history | 45.16 | 15.85 | 16.50 |
| Month inputs frozen too | 45.16 | 15.77 | 16.56 |
| Per observation and before the gains, deviation 0.2, hidden gain 4 | 45.87 | 15.16 | 15.47 |
| The same with 0.27 | 47.55 | 15.33 | 15.07 |
| The same with 0.15 | 45.03 | 15.07 | 16.42 |
| **0.15, and 0.25 for the product tensors** (round 200) | 45.15 | 15.05 | 14.82 |

- The variance is that of the cloud model's residuals, so effects that are not learned yet count as noise. With three times the prior of the third row,
  the demo stayed at 20.25. The chosen deviations are on the safe side of that, but it is the way in which this design can fail.
- The Poisson part of the variance is subtracted, because it is independent between stores and blending removes it. That, and the limit of 32 independent
  products per period, were reasoned and not tuned. With all changes except the step count, stores with 1,000 products went from 21.2 to 17.9 after 12
  rounds, and stores that sell about two units per product and day from 52.0 to 50.5 after 60.
- With 18 weeks of Rossmann, month inputs gain 0.37. They are frozen only below 16 weeks.
- A hidden gain of 4 gains 0.65 on full juice histories. Without a matching prior it loses 5.4 on short ones, and 8 is worse than 4.
- A date's prior weighs as much as one period. On full Rossmann histories half of that gave 10.08, that 10.10, twice 10.28, and no date effects 10.73.
- The proximal term changes nothing (45.08 without, 45.06 with).

## The local correction

After that, fedkin tied with fine-tuned FedAvg. A blend gives every parameter the same self weight, but a store knows its own weekday pattern well and
its own holiday effects badly. Fine-tuning gets this right by accident, as well-determined parameters move first. So each forecast now takes one
Newton step on the 48 linear coefficients, with a prior deviation of 0.04 around the model. The result is never uploaded, so uploads still show
how stores differ. All baselines get the same step.

| fedkin at round 120 | Juice, short | Juice, full | Rossmann, short | Rossmann, full | Demo |
|---|---|---|---|---|---|
| None | 45.11 | 45.26 | 15.06 | 10.05 | 15.48 |
| Deviation 0.02 | 45.07 | 45.21 | 15.09 | 9.86 | 15.33 |
| **0.04** | 45.04 | 45.20 | 15.13 | 9.87 | 15.36 |
| 0.08 | 45.06 | 45.22 | 15.17 | 9.93 | 15.44 |
| Three steps | 45.04 | 45.21 | 15.13 | 9.87 | 15.39 |
| Without the gradient of the training prior | 45.19 | 45.20 | 15.21 | 9.88 | 15.37 |
| Residuals clipped at 0.15 | 44.95 | 45.22 | 15.04 | 9.81 | 15.24 |

The last row is better, but on small counts such a clip moves the forecast from the mean toward the median, so it was not taken. Terms per product gained under 0.1.

## Faster training

With the fixed point safe, more steps cost only CPU. Demo fleet after 20 rounds, 7 seeds:

| | fedkin | Local-only | Store types that lose to local-only, of 49 |
|---|---|---|---|
| At least 16 steps, 128 at first | 17.64 | 18.76 | 11 |
| 32 steps | 15.86 | 17.88 | 7 |
| 384 at first | 16.24 | 17.94 | 11 |
| Both product gains doubled | 16.15 | 18.20 | 11 |
| **32 steps, 256 at first** | 15.32 | 17.71 | 5 |

That moved the four real sets by 0.1 at most. From round 300 to round 1,000, full histories went from 45.05 to 45.07 (juice) and from 9.81 to 9.71 (Rossmann).

## What remains

The lead over the best baseline is 0 to 0.25 points; docs/forecasting.md has the test results. The stores of these chains differ little in anything that the
local inputs and the correction do not already capture. Not tried: a history that grows during the run, and a fleet that mixes short and long histories,
in which short ones would take the season and date effects from their neighbors.
