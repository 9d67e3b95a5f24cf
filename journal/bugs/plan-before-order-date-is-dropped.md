# A price that was planned for a day before the order date was dropped

**Found by** an independent tester (a model) of the clients and the store agent.

**Symptom.** With a cut from tomorrow and `--order-date` a day later, the order was 206 for 429. Release 0.5.0 dropped only small cuts.

**Cause.** The days up to the order date were appended as closed ones first, so their plans passed for one day's sale prices.

**Fix.** Prices are filled before those days are appended. Only today's sales among them count as observations.

**Tests.** `test_planned_price_lasts_beyond_the_order_date`, `test_todays_special_does_not_price_a_later_order`.
