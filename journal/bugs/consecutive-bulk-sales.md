# The second of two bulk sales on consecutive days was kept

**Found by** a test of the [first fix](bulk-sale-raises-order.md).

**Symptom.** An order several times too high.

**Cause.** A peak directly after another counted as a lasting rise.

**Fix.** Above eight times the mean it does not, in daily sales. The third peak is kept as before, so a real rise of that size is followed one day later.
Waiting for the next day would be more exact, but a backtest must not see its future. Two days of four to eight times the mean still count once.

**Test.** `test_bulk_sales_on_consecutive_days_are_both_left_out`.
