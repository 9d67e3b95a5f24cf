# Three kinds of changed schedules kept their old weekdays

**Found by** an independent tester (a model) of the clients and the store agent.

| The product, with 40 units on each selling day | Demand | Order before | Now |
|---|---|---|---|
| Daily, then on Tuesday and Friday for 45 days | 80 | 55 | 75 |
| Daily, then on one weekday for 30 days, with one closed day | 40 | 274 | 40 |
| On Saturday, then daily for 30 days | 280 | 110 to 175 | 294 |

**Cause.** A schedule was recognized by three runs of zeros of equal length. Two selling days split the run, a closed day shortened it, and added weekdays have no run at all.

**Fix.** `schedules.py` compares weekdays instead of runs. The history also restarts when empty weekdays begin to sell. The zeros of an ended schedule no longer count as a risk of stock-outs.

**Failed attempt.** Requiring three added weekdays left a product that went from one to three with 0.6 times its demand. Fewer now count if they double the selling days, after six regular weeks.

**Cost.** A product whose history restarts loses its earlier seasons and lifts. That applies to 0.5% of the products' days in four M5 stores, presumably slow sellers that match by chance, and to none in ten Favorita stores.
One or two weekdays that are added to five or more are learned over months, as in 0.5.0.

**Tests.** `test_forecast_follows_a_change_of_the_selling_weekdays`, `test_two_weeks_of_daily_sales_do_not_end_a_schedule_that_has_returned`.
