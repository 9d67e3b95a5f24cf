# The self weight

Numbers are 1000 x (RMSE - the oracle's), one run each on seed 0, as in [the weighting rule](weighting-rule.md).

## Problem

After the neighbors are chosen, a residual remains between the upload and their mean. It is noise for a store with a
short history, which should get a low self weight, and signal for a store of its own kind, which needs a high one. Sample
counts and losses may not leave a store, and both residuals are persistent and orthogonal to everything else. Only their
size differs, and not by much. Relative to the neighbors' noise, the squared residual of ordinary stores was 0.8 to 1.4 (10th
to 90th percentile), of lone stores 1.1 to 1.8, and of stores with under 50 rows 0.6 to 1.8.

## Options

| Self weight | Lone stores, neural | Lone stores, tiny least squares | Cost |
|---|---|---|---|
| Stein's 1 - noise / residual | 0 to 47 | not run | Whole fleets at 28 to 65. |
| The same, from 3 or 4 times the noise | 42 to 88 | 249 to 288, worse than local-only | None. |
| From 2 times, squared | about 100 | 17 to 44 | Small. |
| From 1.5 standard deviations of the neighbors' residuals | 8 to 23 | 27 | At first none; without a floor on the neighbor weight, rare types 82 and changed stores 45 to 92. |
| Only as far as one update has shown it | 21 to 44 | 236 | None. |
| **That, and the full residual from 2.3 times** | 37 to 48 | 4 to 26 | None measured. |

The first and the fourth fail in the same way. With a self weight s and slow training, the residual accumulates to
1 / (1 - s) updates, which raises s. A trace of one store showed 0.16, 0.23, 0.20, 0.35, 0.51, 0.58, 0.76, 0.99, 1.00, and it
never came back: an isolated store drifts away and loses its mates. The size of a single update has negative feedback
instead, since it shrinks as the store fits its data. But where one pass converges, the update of a correctly isolated
store is 0, so the update alone would blend it again. The rule therefore remembers the largest ratio that one update has
shown, and trusts the full residual only above 2.3 times the noise.

A constant floor is no substitute. A floor of 0.3 gained 0.1 to 0.4% on three of the four real validation sets, and a
floor of 0.15 already cost the synthetic fleets 1.3 in the mean. At 0.7, Rossmann gained 0.6 to 0.9% and orange juice lost 0.6 to 0.8%.

## Bounding harm

With two clients there is no majority to define the noise, and an upload of 1e30 got a third of an honest model. The
noise level is now capped by the client's own squared distance from the initial parameters, times 4. The neighbor weight
falls with the square of residual / noise, so the farther an outlier is, the less it moves the model.

The same limit held back a changed store whose updates had little noise: at its fifth sync it had the right neighbors, a
high self weight, and half of the way still to go. When consecutive updates point to the neighbors' mean, and that mean is
within 3 times the client's own distance from the initial parameters, the limit now yields to the amplified step.

## What remains

Lone stores beat local-only but not fine-tuned FedAvg, which gives them the chain's common model and then one pass. Stores
with 15 to 50 rows and many steps per pass interpolate their data, send no usable update, and form cliques. That was the
worst result on the held-out fleets. [A later entry](cliques.md) removes most of it.
