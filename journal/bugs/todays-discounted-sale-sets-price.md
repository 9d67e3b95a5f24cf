# One discounted sale of today set the horizon's price

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** 431 units for 140 after a bulk sale, 444 after one discounted case, and 103 after two mistyped prices.

**Cause.** [My rule for running prices](running-period-price-dropped.md) had no upper bound on the units, and took the highest price of four years as plausible. Zeros before a launch also lowered its mean units.

**Fix.** A lower price needs a usual day's units, since a real cut raises sales, and at most three times the second largest period. The plausible prices end at their 90% quantile.
The mean is over periods with a sale. The cost is that a real cut is recognized later in its first day.

**Test.** `test_exceptional_sale_sets_no_price`, `test_zeros_before_a_launch_do_not_let_a_few_reduced_units_set_the_price`.
