# A stock-out with one leftover unit was taken for a fall

**Found by** an independent tester (a model) of the store agent's last fixes. No release has it.

**Symptom.** A product sold 20 units a day, then nothing for ten days, one unit, and nothing for ten more. Its order was 1.4 for a demand of 140. Without that unit it was 141.

**Cause.** The rule for [zeros after a fall](ended-peak-inflates-order.md#zeros-after-a-fall) took the second run of zeros for the new level, which explained the first.

**Fix.** The rule was removed, since a product that is not ordered never shows its demand again. The order is 133.

**Cost.** The order after a fall with a run of zeros is 46 for 7 again.

**Test.** `test_stock_out_with_a_leftover_unit_is_no_fall`.
