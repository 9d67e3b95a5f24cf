# In weekly sales, an unflagged price cut counts as lasting

**Found by** an independent tester (a model) of the client and the store agent. Open.

**Symptom.** After one week at 70% of the price and twice the units, the order is 348 for a demand of 210. After seven earlier cuts that all lasted one week, it is 366.

**Cause.** In weekly sales, the last price without a promotion is the regular one. A first cut has the sales of a lasting one, but earlier cuts are evidence that is not used.

**Failed attempts.** Each rule predicted the next week's price from every second week of real sales. The figures are the mean absolute log error where the rule differs from the last price, for the last price and then for the rule.

| | The rule of daily sales, by weeks | A cut of 15% ends after a week, if one did in the last year |
|---|---|---|
| Orange juice | 0.110, 0.105 | 0.209, 0.134 |
| Orange juice without its promotion flags | 0.129, 0.142 | 0.168, 0.219 |
| M5, weekly | 0.149, 0.223 | 0.230, 0.240 (18 cases) |

Both are worse in the files without flags, for which they were meant, so neither was adopted. The errors in units were not measured. A promotion flag or a plan row states the end of a cut.

**Test.** `test_weekly_price_cut_ends_like_the_earlier_ones`, which is expected to fail.

## A promotion in every row

The same tester saw 132 for 210 for a product whose rows all had `promotion`. A repetition gave 187, and 222 with plan rows. Without a plan, a promotion ends.
A promotion that does end has the same rows, and plan rows state the other case, so nothing was changed.
