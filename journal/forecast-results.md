# Forecast results by release

## Release 0.5.1

The table of docs/forecasting.md was measured again with its command's function, `measure_gains`, and one seed. All rows have the final forecaster.
The daily Favorita and Rossmann rows include the weighting rule's last repairs of the noise level, and the other five precede them. Those repairs left Favorita unchanged,
and moved Rossmann's new stores from 5.60 to 5.68 and its first holidays from 12.05 to 12.29.

Against 0.5.0, most of fedkin's figures moved by at most 0.3 points. The others:

| | 0.5.0 | 0.5.1 |
|---|---|---|
| Orange juice: mature stores, new stores, new products | 40.0, 43.3, 44.6 | 40.4, 44.1, 47.2 |
| Rossmann, new stores | 5.3 | 5.7 |
| M5, new products | 49.8 | 50.6 |
| Favorita, weekly: first holidays, new products | 12.6, 37.4 | 13.4, 36.0 |

Local training and FedAvg moved by at most 0.5 points, so the weighting rule is the likely cause of the larger changes. The noise between seeds was not measured, and the weekly files were summed anew.
The demo was run once, and the synthetic chain was not run again.

## Release 0.5.0

Release 0.5.0 changed the weighting rule, the level guard and the bound on orders, so the real chains were measured again at dd2934df, with the command of docs/forecasting.md.
Most figures for fedkin are lower than those of 0.4.0 below. The higher ones are Favorita's new stores (9.9 against 9.7) and new products (32.5 against 31.8), M5's mature stores (29.9 against 29.8),
orange juice's first holidays (52.9 against 52.6) and new products (44.6 against 44.4). Paired standard errors were 0.1 to 0.4 in [earlier runs](young-stores.md), so the error is unchanged within the noise.
The weekly files were summed anew, and may differ from the earlier ones. The bias of mature stores is +0.3% on Favorita, +0.9% on Rossmann, +1.1% on M5 and -9.6% on orange juice.

The seasonal chain ran with 2,000 stores instead of 12,000, to save CPU time. The comparisons with LightGBM and on Fashion-MNIST were not repeated.

## The manual of release 0.4.0

Measured with release 0.4.0; [new stores](young-stores.md) have later figures. `total_error` in percent, for local training, FedAvg and fedkin, with fedkin 0.3.0 in parentheses
(`fedkin evaluate --sales FILE --stores N --holidays REGION --rounds 20`, one seed, with the regions `EC`, `DE` and `US`):

| | Mature stores | New stores | First holidays | New products | Of those, within the 95% quantile |
|---|---|---|---|---|---|
| Favorita, 30 stores | 7.5, 6.8, 7.0 (7.0) | 11.6, 9.7, 9.7 (9.8) | 26.1, 15.6, 16.0 (15.7) | 154.3, 34.5, 31.8 (37.6) | 99 |
| Favorita, weekly | 7.2, 6.5, 6.7 (6.8) | 9.8, 9.5, 9.6 (9.4) | 14.7, 12.8, 14.5 (10.6) | 117.3, 36.1, 37.5 (43.9) | 94 |
| Rossmann, 40 stores | 4.6, 4.6, 4.6 (4.6) | 8.9, 5.4, 5.5 (5.4) | 22.4, 11.4, 12.6 (11.4) | | |
| Rossmann, weekly | 3.5, 3.1, 3.3 (3.8) | 7.5, 3.6, 4.0 (3.9) | 18.1, 4.4, 4.4 (4.7) | | |
| M5, 10 stores | 29.5, 29.9, 29.8 (29.5) | 38.3, 37.9, 37.7 (36.0) | 43.2, 42.4, 41.3 (41.0) | 71.8, 51.1, 50.4 (51.2) | 96 |
| M5, weekly | 29.9, 31.0, 30.8 (29.6) | 36.1, 35.1, 34.8 (34.1) | 34.3, 36.2, 36.9 (33.9) | 71.1, 52.2, 52.9 (56.1) | 93 |
| Orange juice, 40 stores | 39.9, 40.4, 40.3 (39.3) | 43.5, 44.2, 43.7 (43.3) | 53.6, 53.4, 52.6 (51.7) | 85.4, 44.3, 44.4 (47.8) | 88 |

Release 0.3.0 had less [noise in its uploads](../docs/threat-model.md#what-parameters-reveal), and its evaluation let later sales decide which earlier days were observed. The weekly files sum the daily ones from Monday to Sunday.
First holidays come from two to eight stores in one window, so they vary most. The other figures are means of three windows, and the daily ones of Favorita and Rossmann also set the weight of a store's own season. These data also set the rules for new levels and partly closed weeks.

### Real sales against LightGBM

Measured with release 0.3.0: `total_error` in percent (`fedkin evaluate --sales FILE --seeds 3`). This sample of Rossmann and the last windows of Favorita and M5 were not used in
designing the tables.

| Mature stores | Untrained | Local | FedAvg | LightGBM per store | Pooled LightGBM | fedkin | Bias |
|---|---|---|---|---|---|---|---|
| Favorita | 8.42 | 7.95 | 7.35 | 8.22 | **7.24** | 7.31 | +0.2 |
| Favorita, weekly | 6.70 | 6.68 | 6.38 | 7.49 | 6.80 | **6.22** | -1.1 |
| Rossmann | 6.37 | **4.54** | 4.80 | 11.56 | 10.48 | 4.55 | +1.4 |
| Rossmann, weekly | 5.05 | 4.58 | **3.96** | 11.76 | 10.63 | 4.21 | +1.9 |
| M5 | 30.24 | 30.34 | **30.00** | 31.40 | 31.03 | 30.05 | -1.5 |
| M5, weekly | 30.94 | 30.45 | 30.37 | 32.22 | 31.56 | **30.28** | -0.1 |
| Orange juice | 39.16 | 39.60 | 39.51 | 42.48 | 41.61 | **39.11** | -9.4 |

LightGBM ran separately and untuned, on lags, prices and dates. Orange juice has unlisted promotions, and the baselines' bias is similar.

### 12,000 synthetic stores

Measured with release 0.3.0. Types differ in their seasons, and 5% are new. Mean of `python -m experiments.real_sales.seasonal_chain`, alone and with `--seed 2 --date 2026-03-02`:

| `total_error`, % | Suburb | Beach | Ski town | New |
|---|---|---|---|---|
| Local | 10.1 | 11.8 | 11.3 | 22.7 |
| FedAvg | 9.8 | 11.3 | 10.9 | 15.6 |
| fedkin | **9.2** | **10.1** | **9.1** | **13.4** |

### Fashion-MNIST

Measured with a development version before 0.3.0, which had an earlier weighting rule.
On a reconstruction of the FedAMP paper's non-IID split (Huang et al., AAAI 2021) of Zalando Research's images, 100 clients in 5 groups reach **92.96%** accuracy
(`python -m experiments.fashion_mnist.run --seeds 0 1 2 -- fedkin`). [Coarsely tuned](real-data.md), FedAMP reaches 92.03%, HeurFedAMP 92.08%, and
fine-tuned FedAvg 92.42% on one seed.
