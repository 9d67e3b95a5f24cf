# The opening order

The agent refused a file without a sale, but a store places its largest order before it opens. No upload holds units, so no model can know the store's volume.
The store states it, and the model of a similar store divides it among products and days.

The agent builds one reference day with equal units, forecasts from there with the planned prices, and multiplies the resulting effects by the
shared relative levels. So there is no second forecaster. It uploads nothing, since it has learned nothing.

Copying the similar store's export would need no code, but hands over its units and prices. It is the last column below.

## Error

`python -m experiments.lifecycle.opening_order SALES_FILE`: up to 12 stores' sales are hidden, and their last week is the opening week.
Each is enrolled like an arbitrary mature store, and states its true volume. The error is the WAPE of a product's weekly total.

| Data | Mature stores | Shared fraction | Products with a level | Equal shares | The agent | The other store's sales |
|---|---|---|---|---|---|---|
| Favorita | 8 | 0.25 | 73% | 1.333 | 0.542 | 0.230 |
| Favorita | 8 | 1 | 100% | 1.333 | 0.200 | 0.230 |
| Favorita | 32 | 0.25 | 94% | 1.296 | 0.373 | 0.353 |
| M5 | 6 | 0.25 | 78% | 0.838 | 0.667 | 0.672 |

The error comes mostly from products that no neighbor shares, which is why their lines have `check`. With all products shared, the blend beats the one store's own sales.

## Quantiles

No past error exists to calibrate them. They are log-normal, with a count's variance, and a deviation of at least 1 for a product without a level.

The first form gave a shared level a deviation of 0.6 around the forecast as its mean, and its 80% quantile covered 67 to 74%. A larger deviation alone does not help: at 0.9 it covers
no more, since the median falls with the variance. But half of the error is that of the estimate, which often comes from one store, and that half does not lower the median.
So the store's own deviation is 0.5, and the estimate's is another 0.5.

Both forms were applied to the same forecasts. Each store's secret chooses its shared products, so these runs differ from those above. The run with 32 stores was held out.

| Data | Mature stores | Shared fraction | Coverage of 50, 80 and 95%, first form | Now | Pinball loss over sales, first form | Now |
|---|---|---|---|---|---|---|
| Favorita | 8 | 0.25 | 44, 74, 92% | 46, 80, 94% | 0.642 | 0.654 |
| Favorita | 32 | 0.25 | 40, 74, 91% | 43, 80, 94% | 0.389 | 0.422 |
| Favorita | 8 | 1 | 47, 84, 95% | 50, 90, 98% | 0.297 | 0.341 |
| M5 | 6 | 0.25 | 45, 71, 89% | 47, 75, 92% | 0.780 | 0.784 |

The loss is weighted by volume and rises, because large products vary less. A service level is a promise of coverage, so coverage decided.

Shrinking the log levels toward their mean, by the ratio of 0.36 to their variance, did better on M5: among products with a level, 53, 78 and 94%, and a WAPE of 0.600 against 0.631. It was rejected because
it gives equal shares to an assortment whose levels are close together and accurate. It would need the number of stores behind each level.
