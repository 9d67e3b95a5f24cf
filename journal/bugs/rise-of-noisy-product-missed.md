# The order misses the rise of a noisy product

**Found by** an independent tester (a model) of the last fixes. **Open.** Release 0.3.0 has it too.

**Symptom.** The demand for ten products varied by 40% from day to day. 21 days after a sevenfold rise, their median order was 60 to 67% of the demand. With Poisson noise alone it was 89%.

**Cause.** After a rise, 85% of the days and each of the last three must be near the new level. `_ROOT_TOLERANCE` does not depend on the product's dispersion.

**Attempts.** The change of the summed absolute error of the next week, from the untrained model for all stores at every 17th day. "Missed" is the share of 200 such products with an order under 70% of the demand, 77% without a change.
"Uneven" is the order for a repeated 35, 70, 110, 65 after 5 a day: 187 for 490.

| Tolerance | Missed | Uneven | Favorita | M5 |
|---|---|---|---|---|
| From the dispersion before the rise | 1% | 187 | +0.019% | +0.033% |
| A distant day passes if the sum of four days is near | 6% | 422 | +0.058% | +0.039% |
| From the differences of adjacent days after the rise | 16% | 422 | +0.004% | +0.004% |
| The same, if no day is under twice the earlier level | 35% | 422 | -0.003% | -0.004% |

The first and third also raised the error of weekly sales, by up to 0.35%. I built the last, which passes both tests, and then measured it at origins eight days later.
There it raised Favorita's error by 0.031%: that of the raised forecasts grew by 6,400 units, from 7,200, in about 33 forecasts. Requiring 18 days of the new level left +0.004% and +0.005% on the two sets of origins.
So on real sales the wider tolerance adds more error than it removes, and I undid it.

**Tests.** `test_order_follows_the_rise_of_a_noisy_product` and `test_order_follows_an_irregular_new_level`, both expected failures.
