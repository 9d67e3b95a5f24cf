# Evidence that survives the blend

## Problem

In release 0.2.0 almost all of the forecaster's skill was local. With a fifth of the stores cut to 2 or 16 weeks, total WAPE in the
window that holds Christmas was:

| Stores with 16 weeks | Local | FedAvg | fedkin |
|---|---|---|---|
| Rossmann | 11.87 | 5.01 | 11.72 |
| Favorita | 13.51 | 10.09 | 11.74 |
| A synthetic weekly chain with a season for each product | 15.37 | 12.66 | 15.27 |

There were two faults. A short history moves the network in a typical way, so young stores chose each other and never received the date
effects. And no parameter could hold a product's season, so even FedAvg stayed far from the mature stores' 8.5 on the synthetic chain.

## Method

Choices were made on 15 real settings: Favorita, M5 and 60 Rossmann stores, daily (three windows each) and summed to weeks (two each), plus
synthetic chains. One seed, 25 or 30 rounds. Figures are the mean change of total WAPE in percent; under 0.5 is noise. The statistics were first
tried in plain NumPy on a cached FedAvg network, at about 10 s for a variant. Those scripts were throwaway.

**Held out:** another 100 Rossmann stores, the last window of Favorita, M5 and Rossmann, and at first orange juice. The final Christmas windows of Favorita and Rossmann overlap the design's dates.

## Rows that carry their precision

A row is (precision x estimate, precision). A store with evidence moves its row 30% of the way to its own, and any other store returns the row as
it came. The fixed point is a convex combination of stores' own rows, so nothing is counted twice, the precision stays at most 1, and the quotient is right as
soon as any evidence arrives. The price is that a blend cannot tell how many stores it averages. Steps of 0.1 to 1 differed by under 0.5.

The tables are scaled by 0.001, which keeps them out of the distances. Otherwise a young store would resemble whichever type it first blended with.

**The encoding.** At first a precision counted fully from 0.01. With `int8` that is one or two rounding steps, so the quotient was noise while
evidence was still arriving: one store of the demo's fleet had 16.6 to 17.5% instead of 14.4%. A test that compares the cluster with the offline run found
it. The threshold is now a tenth of the table's largest value.

## Where the tables enter

They are exposures at forecast time: levels, trends and the store's own earlier years are all estimated on what the tables leave. The network never trains
with them, because they have seen the dates of its examples, and its training set would have to be rebuilt for each model (reasoned, not run).

| Against FedAvg of 0.2.0 | Mature | Young |
|---|---|---|
| A second forecast from the tables, without the store's earlier years | +0.7 | -8.0 |
| Its mean with the first | -1.8 | |
| **One forecast, with earlier years fitted to the remainder** | -3.4 | -8.0 |
| The same with a store-wide season from the network alone | -0.6 | -5.6 |
| From the table alone | -3.0 | -7.1 |
| Three quarters from the table (0.8 was kept) | -3.6 | -8.0 |

The table's Gaussian process and the network's date effects err differently, so a mix beats both. **A wrong first try** zeroed all of the network's event
effects, and Favorita's error tripled in one window: the days of the month had absorbed part of the intercept. They stay.

A store-wide doubling that only one year has shown comes out at about 1.5. Counting large entries of the table in full cost Favorita up to 2.3, so it was dropped.
Weakening the store's own earlier years once tables exist gained nothing (0.0 to +1.0).

## How much of a product's season is real

| Young stores | M5 | M5, weekly | Synthetic seasons |
|---|---|---|---|
| Shrunk by the variance between years, which stores share | +4.6 | +8.6 | -36.0 |
| The same, 12 times as strongly | +0.8 | +2.5 | -27.2 |
| **Slopes that mature stores fit out of sample** | +0.2 | +0.8 | -35.2 |

No fixed shrinkage suits both. The tables hold no sales of the last 91 days, for privacy, and that makes those weeks a test set. Each mature store regresses them on four components of
the blend's rows (smooth or peak, distinct or faint) and shares the slopes. The faint smooth slope came out at 0.1 on M5 and 0.6 to 0.8 on the synthetic chain.

A unit test then showed a fourfold peak forecast at about half. A sharper gate between distinct and faint gained 2.0 on a chain with high peaks, and a stronger prior on
the distinct slopes another 1.3. Such a peak is still about a quarter too low when it moves within its week, since products' weeks repeat after 364 days.

Sharing all products instead of a quarter now gains 0.6 for mature stores and 0.9 for young ones. Product effects gain 0.5 for young stores, and 0.7 points on the demo's fleet.

## What the held-out chain showed

Orange juice was 2 to 6% worse with the tables than without, so it is no longer held out. Its whole stores move by promotions that the file does not
list, and the store's table repeated them. The process's noise is now at least half of a robust measure of the store's own: juice -2.7 at the whole measure, weekly Favorita +1.2.
Its stores also run the same offers in the same weeks, so the blend repeats a store's own errors. A shared effect of price, promotion or month is now weighted twice by the share that
the store's sales leave undetermined: another -1.1. Its bias of up to 17% in single windows is not from the tables, and LightGBM's is larger.

## Neighbors

The server is unchanged. The model has a profile of 25 values that dominates the distance: weekday, price and promotion effects, and the last 16 weeks'
course. Every store fits it to at most 16 weeks, as a Kalman update of the cloud model's, so unseen weeks follow the neighbors and the seen ones.

| Scale of the profile; 200 stores of three types, 10% new | 2 | 4 | 8 | 20 |
|---|---|---|---|---|
| New stores' weight on new stores | 0.88 | 0.63 | 0.36 | 0.16 |
| Their error (local 21.97, FedAvg 15.57) | 16.64 | 14.61 | 13.18 | 12.44 |
| Mature stores' weight on their type | 0.99 | 0.98 | 0.95 | 0.90 |
| Mature ski stores' error (FedAvg 10.89) | 9.89 | 9.93 | 10.10 | 10.29 |

The scale is 16. The network's date effects still tell mature types apart where their recent weeks agree. The first profile used each store's whole history and its
month effects, and young stores still put 85% of their weight on each other on weekly data.

The profile includes the agent's held-out days. Those differ with a store's age, and the profiles' weeks would not align otherwise. No forecast uses it.

The agent took a blend's tables only if they forecast its held-out days at most 25% worse. On a real cluster that kept Christmas from one of three young Favorita stores, so the limit is now double.

Rejected without a run: the product mix as a profile, which shows the range, and a mask of unseen entries in the server, which would enlarge its profiles.

## Federations without a profile

Those of 0.1.0 and 0.2.0 have no tensor for it, and may not share more than before. Damping young stores' updates left 90% of their weight on each other. A first try with noise in unused
values helped Favorita but not Rossmann, and the fault was declared permanent.

That was wrong. Much of the profile's effect is not its content: it raises the rule's noise level above the difference that a history's length makes. Noise does that too, if *every* store adds it, mature ones included. The interaction has 39 columns that only agents of 0.1.0 read, and the noise is a sixth of their initial size.
Total WAPE of mature and young stores in a federation of 0.2.0, one seed and 25 rounds:

| In those columns | Rossmann | Rossmann, weekly | Synthetic seasons | The demo's fleet, mean |
|---|---|---|---|---|
| FedAvg, for comparison | 5.29, 6.53 | 3.61, 3.79 | 11.77, 19.04 | 8.94 |
| Nothing | 4.98, 12.52 | 3.50, 7.17 | 12.10, 21.23 | 8.66 |
| Fixed secret noise of norm 0.3 | 5.11, 7.30 | 3.69, 3.93 | 11.78, 20.50 | 8.61 |
| Of norm 0.6 | 5.21, 6.74 | 3.70, 3.91 | 11.81, 20.31 | 8.90 |
| Of norm 3 | 5.21, 6.75 | 3.71, 3.93 | 11.77, 19.19 | 9.00 |
| New noise of norm 1 in each upload | 5.20, 6.64 | 3.70, 3.90 | 11.83, 20.22 | 8.98 |
| The profile's weekday and offer effects | 4.91, 7.21 | 3.58, 5.09 | 12.07, 20.65 | 8.46 |
| Those with noise of norm 1 | 4.92, 7.13 | 3.70, 3.85 | 11.83, 20.25 | 8.47 |
| The whole profile | 4.98, 6.76 | 3.64, 4.19 | 11.78, 18.60 | 8.54 |

The last three rows are better for mature stores, but they upload new statistics of recent days. Noise uploads none, so it was chosen. At a norm of 0.35, young stores of a strongly seasonal chain had only 60% of the mature
stores' date effects after 10 rounds, at 0.5 they had 84%, and without noise 7%. **The norm is 0.5.** The chains below played no part in the design, but I had seen them at 0.35 (young: 11.76, 9.16 and 34.39).

| Mature, young | Favorita | Another 100 Rossmann stores | M5 |
|---|---|---|---|
| FedAvg | 11.22, 11.21 | 4.89, 7.96 | 33.37, 34.43 |
| 0.2.0's tensors without noise | 11.32, 13.42 | 4.63, 14.09 | 33.35, 34.38 |
| **With it** | 11.11, 11.62 | 4.78, 8.25 | 33.34, 34.39 |
| 0.1.0's tensors without noise | 11.15, 13.14 | 4.36, 14.15 | 33.33, 34.80 |
| **With it** | 10.97, 11.82 | 4.61, 8.47 | 33.32, 34.72 |

The price is personalization: mature Rossmann stores lose 3 to 6%, and the demo's fleet 2%.

With 500 weekly Rossmann stores, of which 100 are young, their weight on mature ones went from 0.00 to 0.73 and their error from 8.29 to 4.83 (norm 0.4). The large model behaved like the small one.
Noise in 12 values instead of 312 gave 5.00, since stores then have neighbors in the noise. With only a fifth of the agents upgraded, no error changed by more than 1%.

## Attempts to beat FedAvg for young stores

FedAvg gets the same tables, and averages about 30 stores' seasons where a young store's blend has 12 inputs. Mean change against the defaults, in percent:

| Change alone; four weekly windows of Favorita and Rossmann | Mature | Young |
|---|---|---|
| The network takes its full step from 364 days instead of 56 | -0.1 | +0.7 |
| A step of 0.3 for the store's season, so that it averages more stores | +1.3 | -1.8 |
| Twice the noise in the profile's weeks | -0.4 | +6.1 |
| New noise of norm 2 in each upload, which gives 18 inputs | +1.6 | -0.6 |

On eight daily and synthetic settings, the first changed nothing (0.0 and +0.2), nor did it with a step of 0.5 (+0.2 and -0.2). More pooling only moves error from young stores to mature ones, so nothing was kept.
Favorita's stores seem to have nearly one season, in which case the mean of all is the best that a young store can get.

## The bias on orange juice

In its three windows it is -15, -19 and +6%, for every method alike, and one of them is chosen for holding the highest peak. Over all origins of 15 stores, trained alone, it is -6%, and
-17 to +11% in single quarters. Price cuts of over 45% are 1% of the rows and half of that bias, and two single weeks make 3.4 points.

| Change alone | Bias | Total WAPE | That of weekly M5 |
|---|---|---|---|
| None | -6% | 33.5 | 28.6 |
| Price changes saturate at a log ratio of 1 instead of 0.5 | -6% | 32.7 | 28.6 |
| All of the past drift continues | -5% | 33.7 | 28.6 |
| No clipping of residuals | -7% | 34.1 | 28.7 |
| A weaker prior on persistent inputs | -6% | 33.6 | 28.3 |

None removes it. The wider price range gains only on the chain that suggested it, and would let a mistyped price multiply a forecast by 7 instead of 2.7, so it was not kept.

Over three windows and three seeds with the final model, its bias is -9.4%.

## 12,000 stores

`python -m experiments.real_sales.seasonal_chain`, 20 rounds, about three CPU-hours and 25 GB for a run of 12,000. The aim was 10% less error than FedAvg for each type, and 25% less than alone for new stores.
Total WAPE with local training, FedAvg and fedkin:

| Stores, seed, first held-out date | Suburb | Beach | Ski town | New |
|---|---|---|---|---|
| 12,000, 1, 2025-12-08 | 10.52, 10.13, 9.51 | 12.30, 11.14, 10.26 | 12.73, 12.10, 9.56 | 23.14, 15.68, 12.48 |
| 12,000, 2, 2026-03-02 | 9.62, 9.48, 8.98 | 11.38, 11.36, 9.98 | 9.79, 9.65, 8.59 | 22.35, 15.48, 14.41 |
| 1,200, 2, 2026-03-02 | 9.53, 9.37, 8.99 | 11.27, 11.25, 10.09 | 9.97, 9.75, 8.78 | 21.90, 15.61, 15.17 |
| 1,200, 3, 2026-06-01 | 9.94, 9.68, 8.92 | 10.65, 10.92, 9.23 | 11.46, 11.22, 10.19 | 15.59, 13.46, 10.44 |

New stores meet it, and **suburbs never do**: they gain 4 to 8%. The other two types each miss it once, far from their season. FedAvg's tables are 60% suburb already, and under every method a mature store fits its own earlier years. A forecast that knows the true level, season and weather still has
7.3, 7.3 and 6.5% for the three types in the first run.

## New products

A store regresses its own levels on the shared ones, which gives the scale, a prior for slow products and the deviation for the quantiles. With ten stores, about a tenth of
the products are in nobody's quarter. On M5 the error was 74.0 alone, 64.7 with a quarter and 59.5 with all, with every store hiding a tenth of its products. A fraction of 0.28 gained 1%, and the level's
half-life nothing from 20 to 200 days.

No training example is a new product, so the hidden layers' response to one was arbitrary: 25% too low in one test. Those inputs are now zeroed.

The course of launches and the kinds of promotion are tested on synthetic data only. No data set here names its promotions, and M5's 258 late first sales
show a course of -0.1 with a deviation of 0.6.
