# Three stated closures closed their weekday after the reopening too

**Found by** an independent tester (a model) of the client and the store agent.

**Symptom.** After `--closed` for the last three Sundays, the next Sunday was forecast as 0, and no option could state the reopening.

**Cause.** `predict_closures` took any weekday without sales in three weeks as regularly closed, also if the store had stated when that closure ends.

**Fix.** A weekday stays open if it had sales on its last date outside `--closed`. One that never had any stays closed, since a new store names its regularly closed days in this way.

**Cost.** A store that closes a weekday permanently, and names only its past dates, gets an order for one more of them.

**Test.** `test_weekday_reopens_after_its_stated_closures`.

## Weekly sales

The same tester saw an order of a seventh for a week that was closed on all six trading days. Weekly sales do not show the trading days,
and a store that opens only on the seventh day of that week has the same input. With all seven days in `--closed`, the order is 0. The guide now says so.
