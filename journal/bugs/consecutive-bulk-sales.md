# The second of two bulk sales on consecutive days was kept

**Found by** a test of the [first fix](bulk-sale-raises-order.md).

**Symptom.** An order several times too high.

**Cause.** A peak directly after another counted as a lasting rise.

**Fix.** Above eight times the mean it does not, in daily sales. The third peak is kept as before, so a real rise of that size is followed one day later.
Waiting for the next day would be more exact, but a backtest must not see its future. Two days of four to eight times the mean still count once.

**Test.** `test_bulk_sales_on_consecutive_days_are_both_left_out`.

## Four to eight times the mean

I built the same rule from four times the mean. It changed 12 of about 300 bulk sales on Favorita and M5, and lowered the error after them from 10,606 to 6,775 units, but it also lists the second day of every real rise as a bulk sale, which
`test_lasting_rise_is_followed` forbids. Up to that day the two cases have the same sales, so no rule that ignores later days passes both tests. Using later days would let held-out days and the last 14 days into training. I undid the change.

## With the next period

The second peak is now left out at each origin that has seen the usual sales after it, in weekly sales too. Earlier origins and the training targets keep it, so no backtest sees its future.
Two peaks in the last two periods still count once, since a rise has the same sales.

**Tests.** `test_two_moderate_bulk_sales_are_left_out_once_the_usual_sales_follow`, `test_second_bulk_sale_is_left_out_only_at_origins_after_the_next_period`.
