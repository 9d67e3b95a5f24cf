# A young product of one weekday got a quarter of its demand

**Found by** an independent tester (a model) of the store agent.

**Symptom.** A product that had sold 70 units on each of six Fridays got 18 for the next week. Generated launches got 0.39 to 1.37 times their demand.

**Cause.** There were two. The regression started from the product's total variance, so a few weeks of the pattern passed for noise, and the iteration stayed in that local optimum: a weekday coefficient of 0.5 with a variance of 1.7, instead of 3.9 with 0.01. The level's negative binomial weights then discounted the one day with sales.

**Fix.** The iteration starts from the variance within weekdays. The weights leave out the weekday's factor, so that a week's total holds also under a shrunk effect.

**Each part's gain.** With the weights alone, the baseline was 0.87 to 1.17 times the demand, but the trained network turned the misfit into 0.63 to 1.56. With both, the baseline is 0.95 to 1.03, and the order 0.74 to 1.05 (eight stores).

The network then still lowered products of a single weekday by 14 to 26%, which has [its own cause](moved-product-keeps-old-weekdays.md).

The [results on real chains](forecast-fixes-on-real-chains.md) cover this change.

**Test.** `test_order_and_quantiles_are_near_a_demand_that_the_last_weeks_show`, with weekday launches.
