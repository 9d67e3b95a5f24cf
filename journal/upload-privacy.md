# What an upload shows about a store's sales

## Problem

A client can solve its lineages for its neighbors' uploads, and the server holds them anyway. In release 0.1.0 a product's
embedding moved exactly when the store sold it. The experiments give the observer every upload and every cloud model.

## The range

`python -m experiments.upload_privacy.infer_range m5.csv.gz --history-days 112`: 10 stores, each with a random half of 150 products,
30 rounds, one seed. The learned inference also uses the gradients of the shared tensors.

| Shared fraction | Fixed perturbation | AUC by a row's change | By its variation | Learned | Total WAPE, % |
|---|---|---|---|---|---|
| 0 | | 0.50 | 0.50 | 0.50 | 29.58 |
| 0.125 | | 0.56 | 0.56 | 0.59 | 29.65 |
| **0.25** | | 0.62 | 0.62 | 0.61 | 29.66 |
| 0.5 | | 0.75 | 0.75 | 0.75 | 29.68 |
| 1 | | 1.00 | 1.00 | 1.00 | 29.47 |
| 1 | 0.01 | 1.00 | 1.00 | 1.00 | 29.47 |
| 1 | 0.1 | 0.71 | 1.00 | 1.00 | 29.68 |

**A fixed secret perturbation fails.** It hides the size of a row's change, but an unsold row then changes by the same amount in
every upload, and a sold one does not. Decoy training on unsold products was not built: it has to match the dynamics too, and it
pollutes the neighbors.

**Chosen: a secret quarter.** Each product's own effects [stay local](mean-forecast.md), and three quarters of the sold rows are returned as they came, like
the unsold ones. The AUC from the rows is then (1 + 0.25) / 2 whatever the observer does with them. Returned rows dilute nothing at the fixed point.
The price is that the shared quarter is recognized with certainty. This is not differential privacy.

On M5 the quarter costs 0.6%, as embeddings add little on real chains. On the demo's fleet, whose store types differ by
department, it does: daily WAPE is 16.0 with a quarter and 14.8 with all products (three seeds), against about 16.5 alone. Hence
`--shared-fraction`, for chains whose range is no secret.

## One day's units

`python -m experiments.upload_privacy.infer_units FILE --stores 9 --uploads 24`. The observer knows all earlier sales, and averages each day's
uploads. The figure is the error of the guess with the uploads, divided by that without: 1 means no gain.

| | Favorita, 28 days | Rossmann, full | Rossmann, 28 days |
|---|---|---|---|
| No defense | 0.967 | 0.410 | not run |
| Both changes below | 0.994 for shared products, else 1.000 | 0.973 | 0.967 |
| The same, guessing the day that has become 91 days old | | 0.320 | |

The expected leak was in the product rows. It was in the table of date effects: the entry of the new day is that day's residual, and
Rossmann has one product per store. Two changes:

- **Dates train only when 91 days old.** They are needed when the date recurs. The first choice, 294 days, missed Christmas in a model that was 12
  weeks old (weekly Rossmann 54% behind LightGBM instead of 5%). Against no delay, 182 days cost Favorita 1.8% and Rossmann 5%, mostly through Easter, and 91 days
  0.3% and 1.4%.
- **Recent periods get secret exponential weights, drawn anew each day.** That noise is the same in all of a day's uploads, so it does not average out,
  and it is independent between stores. It cost 0.1% over eleven real settings, and 1.4% on the demo's fleet.

The Rossmann figures rest on 216 guesses, and a gain of 3% remains there. Also, when a day becomes 91 days old, its date effect shows how the whole store did on it, which for a store with one product is that
product. Noise that hides this would be several times the effects themselves (reasoned, not run).

## With evidence tables

The figures above are for release 0.2.0's model (`--without-tables --all-defenses`). In a federation with [tables](pooled-evidence.md) no embedding is trained, the
tables change once a week, and each week's estimates get new secret noise. `infer_units` therefore compares the uploads around the day's whole week.

The AUC of the range is 0.62 from the rows, and 0.634, 0.638 and 0.649 learned (M5 with 112 days, M5, and 20 Favorita stores).

**Noise of one standard error was not enough for short histories.** A weekday's effect over n weeks is 1 / n of each day, however rarely it is updated.

| Stores with 28 days, tables alone | M5 | Favorita | The demo's WAPE |
|---|---|---|---|
| Noise of one standard error | 0.959 | 0.942 | 14.96 |
| The same, with more noise in the levels | 0.960 | | |
| Its variance times 32 / weeks | 0.983 | 0.977 | 15.64 |
| **The same, shrunk for that noise** | | | 15.27 |
| No product effects | 0.994 | | 15.99 |

With that noise a fleet of 20 stores no longer beat local training. Each receiver now scales the shared effects by how well they fit its own: 16.80 to 16.41, against 17.01 alone.

**On the final model** the learned AUC is 0.624 on all 54 Favorita stores and 0.641 on M5. The sample of 20 Favorita stores gave 0.662 in a later run, but it has only about 600 products to rank.

| Error ratio of a day's units | Shared products | Others | `infer_units FILE` with |
|---|---|---|---|
| M5, 28 days | 0.987 | 0.998 | `--history-days 28 --uploads 24 --stores 9` |
| Favorita, 28 days | 0.996 | 1.001 | The same |
| M5, full | 0.986 | 1.000 | `--uploads 8 --stores 9` |
| Rossmann, 28 days, one product | | 0.959 | `--history-days 28 --days 28 --uploads 24 --stores 24` |

The profile of a young store with one product showed its days: on a smaller sample the ratio was 0.831, and 0.931 once such profiles got more noise (8c49a2f). Some gain remains, as it did in 0.2.0.
