# Open: a recurring dip of 14 days is taken as a new level

**Found by** an independent tester (a model) of the store agent's last fixes. Release 0.3.0 does not have it.

**Symptom.** Products alternated eight times between 14 days of high sales and 14 days at a tenth of them. The median order of 30 products before the next peak:

| Demand | 0.3.0 | 1bf1886 | Now | Now, with halves of 7 days |
|---|---|---|---|---|
| 350 | 144 | 30 | 30 | 180 |
| 35 | 15.0 | 4.9 | 3.8 | 18.6 |

**Cause.** The [rule for new levels](ended-peak-inflates-order.md) takes sales as alternating only if they cross between both levels on over 20% of the days, and these cross on 7%.
Chance crossings protected some slow products until [they no longer counted](fall-of-weekend-product-missed.md#slow-noisy-products).

**Attempt.** Counting them again gives 30 and 4.8, so it is no fix.

**Test.** `test_recurring_dip_of_14_days_is_no_new_level`, an expected failure.
