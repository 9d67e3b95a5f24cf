# A product that returned to its earlier level was ordered three times over

**Found by** an independent tester (a model) of the store agent.

**Symptom.** With `in_stock` true, a product sold 20 a day, nothing for 100 days, and 20 again for 15 days. Its weekly order was 427 for 140. Commit 6ea3d8a ordered 67.

**Cause.** The [rule for level shifts](lasting-rise-followed-slowly.md) examines 112 days, but gave their factor to all 224. The previous season's sales then counted as made at almost no exposure.

**Fix.** Each 14 days (4 weeks) before the examined ones get their own ratio to the current level.

**Cost.** Only products with a shift change. An [ended peak](ended-peak-inflates-order.md) needed a later fix, which also measured this rule on real sales.

**Test.** `test_return_to_an_earlier_level_is_ordered_at_that_level`.
