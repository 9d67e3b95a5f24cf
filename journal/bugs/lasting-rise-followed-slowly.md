# The order followed a lasting rise or fall only after weeks

**Found by** an independent tester (a model) who retested the store agent.

**Symptom.** Two weeks after a rise from 5 to 70 units a day, the weekly order was about 190 for 490. After the opposite fall it was about 290 for 35.

**Cause.** The level is a moving average with a half-life of 20 days, and longer for a noisy product, which a jump resembles.

**Fix.** `level_shifts.py` finds each product's most likely change point. If the levels differ fivefold, and the new one has held for 14 days or 4 weeks up to the latest periods,
the earlier periods get a factor, like a season. Their sales then still count for the effects. The orders are now about 460 and 40.

**Attempts.** I compared the untrained model with and without the rule, at the origins where it applied. The figures are the summed absolute errors of the next week's units after a rise:

| Rule | Favorita | M5 |
|---|---|---|
| Fourfold for 10 days (12 and 3 stores) | 9,851 to 27,360 | 1,986 to 1,756 |
| Fivefold for 14 days (36 and 7 other stores) | 108,415 to 245,729 | 1,402 to 1,344 |
| The same, and the later periods stay near one level (all stores) | 2,495 to 2,431 | 1,396 to 1,456 |

The first two took a first December's liquor sales for a new level, and doubled the order for January. After falls, the final rule lowers the error from 7,325 to 1,918 on Favorita, and from 365 to 190 on M5.
It applies to about one forecast in 900, and once in 40,777 on the weekly orange juice. These data chose the rule, so they are no independent evidence.

**Cost.** A level peak of two weeks without a flag or an earlier year, such as a long unlisted promotion, is ordered in full until a day falls back. A shorter, smaller or uneven change is followed as slowly as before.
A cycle with 3,000 products took 22.9 s and 799 MB, against 18.6 s and 833 MB at commit 6ea3d8a (one run of three cycles each, on a shared machine).
Together with the [bounds of the tables](poisoned-offer-and-launch-tables.md), `total_error` of mature stores went from 7.09 to 7.10% on Favorita and from 34.27 to 34.13% on M5, and stayed at 40.18% on orange juice.

**Test.** `test_order_follows_a_rise_that_has_lasted_two_weeks`, `test_order_follows_only_a_lasting_shift`.
