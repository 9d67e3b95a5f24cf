# A weekly discount day priced the whole order

**Found by** an independent tester (a model) of the store agent.

**Symptom.** With 30% off on one weekday and no promotion column, the order on the next morning was 1,334 for 800. On other mornings it lacked the discount day, and was 0.67 to 0.9 times the demand.

**Cause.** `fill_regular_prices` took the last day's price as regular, unless it was under 15% lower.

**Fix.** `_predict_week_prices` splits the price into a level and a ratio for each weekday. A ratio counts as far as each of the last three weeks had it, so a lasting change within those weeks gives none. If the product had a deep cut that ended within days in its last 56 priced days, the level is the median of the last seven. Generated stores get 0.98 to 1.00 times the demand.

**Rejected.** Repeating each weekday's last price would undo a lasting change for up to six days. Delaying every cut would make the first days of a lasting one half too low. So a product's first cut still counts at once: a one-day offer and a lasting cut have the same rows then.

**Test.** `test_discount_is_expected_only_where_it_recurs_or_lasts`, and `test_order_and_quantiles_are_near_a_demand_that_the_last_weeks_show`.
