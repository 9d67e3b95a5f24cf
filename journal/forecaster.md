# The demand forecaster

## Problem

Blending averages parameters, so a parameter must mean the same in a kiosk and a hypermarket. Nothing but
parameters may leave a store, so no normalization constant can be kept in a tensor. And nobody in a store tunes
anything, while an agent retrains on nearly the same data about a hundred times a day.

The model therefore predicts a ratio to a *level* that is recomputed from local sales at every forecast, and all
inputs are ratios. That part never changed. Nearly everything else did. The prior and the step counts below were
replaced [later](fixed-point.md).

## Method

Choices were made on validation periods that end before the test periods of docs/forecasting.md: four consecutive
12-week windows for orange juice (two with full history) and three 6-week windows for Rossmann (two). One model
visited a quarter of the stores in turn, as a cheap stand-in for a federation. Figures are WAPE in percent after
120 to 400 training passes, one seed; differences under 0.3 are noise. Each table has its own reference row, since
the model and the run length changed between them. The variants were throwaway edits; the first version is the
commit "Add the demand forecaster".

"Synthetic" is the demo's suburb stores. "Large" is one synthetic store with 1,000 products and 200 days.

## The first version was worse than no model

It had an arithmetic mean as the level, a negative binomial loss and Adam. It beat seasonal-naive on full
histories, and that looked like success. With 16 weeks of orange juice it reached 138% after 40 rounds, against
92% for seasonal-naive, and FedAvg was as bad.

The first guess was a bug in the features. Printing forecasts per brand and week showed otherwise: one brand had
raised its regular price, so an ordinary promotion was a deeper discount than any in training, and the model
extrapolated it to 671,000 ounces against an actual 34,000. All stores of a chain run the same promotions, so 83
stores hold only 16 distinct weeks. **Blending does not average away an error that all stores share.**

| One change at a time | Juice, 16 weeks | Juice, full | Rossmann, 8 weeks | Rossmann, full | Synthetic |
|---|---|---|---|---|---|
| First version | 132.6 | 49.6 | 14.4 | 11.8 | 24.0 |
| Geometric level and lags (kept) | 102.4 | 49.5 | 14.3 | 11.7 | 20.9 |
| Residual clipped at 1 | 103.3 | 48.0 | 14.1 | 11.8 | 23.5 |
| Residual clipped at 0.3 (kept, at 0.35) | 70.0 | 44.9 | 13.7 | 11.8 | 21.2 |
| Ten times the weight decay | 82.9 | 50.7 | 12.6 | 11.7 | 26.3 |
| Level window doubled (kept) | 111.4 | 52.2 | 14.1 | 11.7 | 24.0 |
| Input noise | 97.1 | 51.8 | 15.8 | 12.6 | 27.5 |
| Inputs squashed by tanh | 124.5 | 50.6 | 14.4 | 11.8 | 24.6 |
| Tweedie-like loss | 126.8 | 51.2 | 14.7 | 11.8 | 24.6 |
| No product interaction | 200.7 | 50.2 | 14.5 | 11.8 | 27.9 |

Clipping has a price: for lumpy demand the forecast lies between the median and the mean. Offsetting by 4 units
keeps small counts unclipped, so slow sellers are still forecast at their mean.

## The optimizer

Adam was chosen first as the one that needs no tuning. It restarts at every sync, and its first steps move every
parameter equally far whatever the evidence, which is the opposite of what short histories need.

| With a geometric level and clipping | Juice, 16 weeks | Juice, full | Rossmann, 8 weeks | Rossmann, full | Synthetic |
|---|---|---|---|---|---|
| Adam | 49.7 | 44.4 | 13.0 | 11.5 | 22.0 |
| Adam, epsilon 0.02 | 45.9 | 44.6 | 12.1 | 11.4 | 21.7 |
| SGD with momentum (kept) | 44.4 | 45.6 | 12.2 | 10.9 | 25.0 |
| Adam, forecasts capped at 1.2 times the product's maximum | 46.5 | 44.2 | 13.0 | 11.5 | 23.1 |

The cap was dropped: it forbids forecasting a product's first promotion, which is what neighbors are for. SGD's
weakness is that embeddings learn slowly, hence the two fixed gains in `training.py`.

## Learning fast without overfitting

From here on the promotion input for orange juice is `deal` alone, as the file reader provides it, and the
synthetic stores are less noisy.

| One change at a time | Juice, 16 weeks | Juice, full | Rossmann, 8 weeks | Rossmann, full | Synthetic | Large |
|---|---|---|---|---|---|---|
| Reference, 160 passes | 50.4 | 47.9 | 12.2 | 11.0 | 15.7 | 13.3 |
| Interaction gradient times 4 (kept, at 8) | 50.7 | 47.7 | 12.2 | 11.0 | 14.9 | 12.6 |
| Embedding gradient times 3 | 51.6 | 48.0 | 12.3 | 11.1 | 15.7 | 12.6 |
| Learning rate doubled | 51.9 | 48.2 | 12.6 | 11.4 | 15.6 | 12.9 |
| Decay divided by the number of periods (kept) | 48.8 | 47.9 | 12.2 | 11.1 | 16.2 | 13.0 |
| Lag inputs halved (kept, at 0.4) | 49.4 | 47.5 | 12.1 | 10.8 | 15.4 | 13.2 |
| Reference with those, 400 passes | 48.7 | 48.9 | 13.9 | 10.9 | 14.5 | 12.1 |
| Secondary inputs interact with products at 0.2 (kept) | 46.8 | 47.0 | 13.8 | 10.8 | 14.4 | 12.1 |
| No date effects | 49.2 | 48.9 | 13.3 | 10.5 | 14.6 | 12.0 |
| No hidden layers | 49.2 | 49.4 | 13.8 | 11.3 | 14.5 | 12.2 |
| Hidden layers learn 4 to 8 times faster | 50.8 | 49.4 | 13.7 | 10.8 | 15.2 | 11.8 |
| Final model | 46.8 | 46.8 | 12.9 | 10.9 | 14.4 | 12.0 |

- Date effects nearly went, on the strength of that table. Its windows have only moving holidays. On a window with
  Christmas they take Rossmann from 15.7 to 13.1. They stayed, but only stores with a year of sales train them.
- The hidden layers are worth at most 0.5. Most of the accuracy is in the linear and bilinear terms.
- Decay pulls toward the initial parameters, not toward zero. Toward zero, unused hidden units would die for good
  over thousands of syncs. That was reasoned, not measured. It is why the initial parameters take no seed.
- A store's first forecast ignored a promotion that doubled its sales, because one pass was 16 steps. The initial
  parameters now hold ordinary price and promotion effects, and the first pass has at least 128 steps. Together
  they took the synthetic stores from 15.4 to 14.7 after 40 passes, and changed nothing after 400.

## Compilation

JAX compiles per shape, and every store has its own number of products and days. Features are therefore computed in
NumPy from prefix sums, for sampled examples only, and JAX sees fixed chunks of 16 batches. A process compiles once
however many stores it runs; a test checks that. A small store's pass takes 6.6 ms of CPU, of which features are
2.7 and the gradient steps 2.5.

## How release 0.5.0 reads a store's sales

| In the file | Meaning |
|---|---|
| Several rows for a product and day | Summed. A sum that is negative after [returns have moved to their sales](../docs/sales-files.md#which-rows-count) counts as 0. |
| No row for a product | Sold 0, at the price and promotion of a row beside it. The more a promotion raises sales, the fewer such days count as promoted. If the file lists promoted days with 0 units, no other day counts as promoted. |
| Sales of today | Not counted without `--include-today`. Today's plan rows and promotions apply, as does a price with about a usual day's units or at the end of a price cut. A first sale lists its product, and several units relist a discontinued one. |
| No sale on a day, or only a few stray units | Closed. Regularly closed weekdays and holidays are forecast as 0. |
| A day or week that overlaps `--closed` | Left out, so keep the option after you reopen. |
| `in_stock` | If false, the day is not low demand. If true, a zero is, except before a launch that the later sales show. An unknown word states nothing, nor does false while the product sells for over 42 days. |
| Dates a week apart, or a header such as `week` | Weekly sales, and forecasts dated by the week's first day. A running or partial week is not counted. Unless the header says "start" or "ending", a question asks for `--week-date first` or `last`. |
| `731` for the catalog's `00731` | The same product, if only one matches. Outside the catalog, `42` and `042` are two products if they sell during the same time. |
| Today or a later date, with empty units | A planned price or promotion. A price without a promotion lasts until the next one. Without a plan, the latest regular price applies. A cut of under 15% counts from its second day. |
| A rise or fall beyond the product's usual variation that holds for 2 weeks (3 in weekly sales) | The product's new level. |
| One or two unexplained peaks | Bulk sales: left out with their prices, and listed in the report. |

A few leftover units relist nothing, nor do sales for under a week that a week without any follows. Nor does a plan row if `in_stock` is false, or if the plan names nearly all products, discontinued ones included.
