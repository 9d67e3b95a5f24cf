# Far larger products multiplied a level in a store's first days

**Found by** an independent tester (a model) as a lead, and shown by a developer (a model) through the library.

**Symptom.** After three days, a product that sold 9 units on each was forecast at 72 a day. The other 79 products sold a million units, and none on the second day. Beside steady products it was 11.

**Cause.** A product with few days takes its variance from the others. Its level is then shrunk under a gamma prior, which multiplies a level far below the mean by a constant, however improbable the prior makes that level.

**Fix.** The prior of a level beyond three deviations widens to include it. The forecast is now 10.

**Cost.** With 2 to 14 periods of Favorita, M5 and orange juice, the untrained model's error changes by at most 0.002%, and with full histories by under 0.001%.

**Open.** If the others sell 100 units, the level is within three deviations, and the forecast stays at 31 after three days, 15 after five and 9 after fourteen (`test_erratic_products_do_not_raise_a_steady_one_in_the_first_days`, an expected failure).

**Test.** `test_far_larger_products_do_not_multiply_a_level`.
