# The opening order

The agent refused a file without a sale, but a store places its largest order before it opens. No upload holds units, so no model can know the store's volume.
The store states it, and the model of a similar store divides it among products and days.

The agent builds one reference day with equal units, forecasts from there with the planned prices, and multiplies the resulting effects by the
shared relative levels. So there is no second forecaster. It uploads nothing, since it has learned nothing.

Copying the similar store's export would need no code, but hands over its units and prices. It is the last column below.

## Error

`python -m experiments.lifecycle.opening_order SALES_FILE`: up to 12 stores' sales are hidden, and their last week is the opening week.
Each is enrolled like an arbitrary mature store, and states its true volume. The error is the WAPE of a product's weekly total.

| Data | Mature stores | Shared fraction | Products with a level | Equal shares | The agent | The other store's sales | Coverage of 50, 80 and 95% |
|---|---|---|---|---|---|---|---|
| Favorita | 8 | 0.25 | 73% | 1.333 | 0.542 | 0.230 | 36, 67, 93% |
| Favorita | 8 | 1 | 100% | 1.333 | 0.200 | 0.230 | 46, 85, 96% |
| Favorita | 32 | 0.25 | 94% | 1.296 | 0.373 | 0.353 | 36, 67, 88% |
| M5 | 6 | 0.25 | 78% | 0.838 | 0.667 | 0.672 | 46, 73, 91% |

The error comes mostly from products that no neighbor shares, which is why their lines have `check`. With all products shared, the blend beats the one store's own sales.

No past error exists to calibrate the quantiles. They are log-normal, with a deviation of 0.6 for a shared level, at least 1 without one, and a count's variance.
At the default fraction they cover up to 14 points too little, and a wrong volume adds to that.
