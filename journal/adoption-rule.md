# Which model the store agent forecasts with

## Problem

A blend can be worse than what the store had: its neighbors may be wrong for it, or broken. Only the store can tell,
and it may not report losses. So it needs a local test.

## Rule

The last 14 days (6 weeks of weekly data) are never trained on. Four candidates forecast them: the model adopted
before, the last cloud model, the newly trained one, and the new blend. The lowest WAPE is adopted.

Training on everything and testing on the last days would always favor the trained model. Training twice, with and
without those days, doubles the cycle, and the upload would carry them into the next cloud model. Holding them out
for good is cheap here because recent sales reach the forecast as inputs, not through the parameters.

Training starts from the cloud model even when that lost, or a store with a lucky model would stop learning from
others. It starts from the adopted model only if the cloud model's error is over 1.25 times as large, so that one
broken blend is not carried forward. That factor is a guess; I tested it only with a deliberately broken model. A
model trained before the first contact is never a start, since it does not descend from the shared initial parameters.

## Measurement

I expected the choice to be mostly noise, and to cost a little accuracy in exchange for the protection. It gained up to
0.3 points over the better fixed rule on the orange juice sales, and tied on Rossmann. WAPE in percent on the 14 days *after* each cycle, 40 real stores on a real node, 16 cycles a
week apart of which the last 12 count, one run each
(`python experiments/adoption/compare_rules.py FILE 40 HISTORY_DAYS`, with 112, 56, or 10000 for all; commit `f91e327`):

| Sales, history at the first cycle | Always the trained model | Always the blend | Best on held-out days | Share of cycles that kept the previous model |
|---|---|---|---|---|
| Dominick's orange juice, 16 weeks | 53.10 | 52.82 | **52.73** | 38% |
| Dominick's orange juice, all | 53.72 | 53.57 | **53.28** | 47% |
| Rossmann, 8 weeks | 11.30 | 11.26 | 11.25 | 33% |
| Rossmann, all | 8.75 | 8.76 | 8.76 | 38% |

The three rules are scored on the same uploads, so the table isolates the choice. The Rossmann differences are too
small to rank. Before the present [prior](fixed-point.md) and weighting rule, the choice gained about 0.4 points on both short histories.

## The cloud model is kept between cycles

The first agent read its model at the start of every cycle. That is the model that the last sync returned, and nodes
recompute a model for each read, so it doubled the blends and downloads of the closing burst. It is now saved.
Training is seeded by the cloud version, so a cycle that was killed produces the same bytes again and its upload is a
retry.
