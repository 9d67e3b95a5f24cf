# The price of a running period was ignored without a promotion flag

**Found by** an independent tester (a model) who rechecked the store agent's second round of fixes.

**Symptom.** 19 units for 60 on the first day of a price cut, and over 400 for 140 in the week after one had ended.

**Cause.** The [rule on many units](running-period-loses-promotion.md) applied only to weeks, and the lower demand after a price rise missed its threshold.

**Fix.** A running day's price counts from five units and half the product's mean units on. The weeks' fifth would let five reduced packs set the price of
the whole horizon. A price above the last regular one counts at once, up to the highest earlier regular price. The tester proposed every higher price,
but one mistyped price, or a markdown after a deeper promotion, would then count. Other prices with few units still wait until the period has ended.

**Test.** `test_price_of_a_running_day_counts_once_it_has_many_units` and `test_few_units_of_a_running_week_only_restore_an_earlier_price`.
