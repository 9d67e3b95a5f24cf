# A recurring weekday price depended on the export's first day

**Found by** an independent tester (a model) of the clients and the store agent.

| Case | Demand | Order before | Now |
|---|---|---|---|
| A discount on Friday and Saturday, 198 days | 316 | 211 | 316 |
| A surcharge on Sunday, 199 days | 193 | 281 | 200 |
| A plan deepens Sunday's discount | 300 | 415 | 262 |

A price that changed in three weeks running also passed for weekday ratios.

**Cause.** Ratios referred to the highest price of a week that was counted from the first day, so the last week was partial. A plan below a weekday's discount changed the regular price.

**Fix.** A day's reference is the highest price that both the week before and the week after it have. On a weekday with a recurring discount, a lower plan applies to that day alone, as the guide says.

**Rejected.** Counting weeks from the end still loses the highest price if its day is closed, or is today.

**Cost.** A lasting cut that is planned from a discount's weekday needs a second plan row on the next usual day.

**Tests.** `test_weekday_prices_recur_whatever_the_length_of_the_history`, `test_price_that_changes_every_week_has_no_weekday_discount`, `test_known_price_keeps_a_recurring_discount_on_its_weekday`.

**Regression,** found by an independent tester (a model) of this fix. A planned cut of 30% lasted one day if its weekday was 9% cheaper than most. Only a discount of about 15% or more can now be deepened (`test_planned_cut_lasts_from_a_weekday_that_is_only_slightly_cheaper`).
Prices that vary by 3% at random had triggered it too.
