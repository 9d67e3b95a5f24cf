# A product that had moved to one weekday was forecast on all

**Found by** an independent tester (a model) of the store agent's fixes.

**Symptom.** 24 days after the move, the order was 934 for 480 (0.5.0: 836). Where the total was right, the days were not: 10 to 15 units on each, for 87 on one.

**Cause.** The first two weeks of zeros stayed stock-outs, and months of the old weekdays outweighed the new ones.

**Fix.** The third equal run of zeros explains the first two. If those were improbable, the product's history starts there while the schedule holds. Nine generated stores get 0.90 to 1.05 times the demand, on the right day.

**Failed attempt.** With only the first two weeks restored, the total was 1.44 times the demand. Letting the level guard compare equal weekdays then fixed the baseline's total. But the network learned to lower the empty days without raising the full one, and orders were 0.55 to 0.8 times the demand.

**Products of a single weekday** got a fifth too little for a related reason. The input `geometric_trends` counted six empty days against the one that matters. It now weighs a strong pattern's days by their effect: 0.94 and 0.97 instead of 0.80.

**Cost.** Such a product loses its earlier seasons and price effects. Before the third run, the zeros are still stock-outs, which have the same sales.

**Tests.** `test_product_that_has_moved_to_one_weekday_is_forecast_on_that_weekday`, and the generated stores of `create_recent_weekday_restriction` and `create_weekday_launch`.

**Regressions,** found by an independent tester (a model) of this fix. Any weekly gap restarted the history: a product that dropped one weekday lost its promotions' lift (324 for 480), and three weeks of short deliveries lowered the order for two more (100 for 140). The history now restarts only for a gap of four days or more, and only until a week has none (`test_order_recovers_after_weeks_with_stock_outs_on_the_same_weekdays`).

Longer gaps that had ended still lowered the order, since the schedule had changed the statistics of zeros for good. The statistics are now those of 0.5.0 again, and a schedule only exempts its own runs while it holds.
It ends when most of its empty weekdays have sales, so one stray sale or a missed selling day no longer ends it (`test_schedule_of_one_weekday_outlasts_an_unusual_week`).
[A later fix](changed-schedule-keeps-old-weekdays.md) has the present rules.
