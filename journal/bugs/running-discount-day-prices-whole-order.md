# On the day of a weekly discount, its price applied to the whole order

**Found by** an independent tester (a model) of the store agent's fixes.

**Symptom.** With today's sales in the export, the order was 1,212 units for a demand of 800. It is now 792.

**Cause.** Today's price becomes a plan, and `fill_regular_prices` copied a planned price to all weekdays. [The earlier fix](weekly-discount-day-prices-whole-order.md) covered only past prices. By the same line, a known regular price erased the coming discount.

**Fix.** The regular price and the weekdays' ratios stay apart. A known price changes the regular price only as far as its weekday's discount cannot explain it.

**Rejected.** Dividing each known price by its weekday's ratio would turn an omitted discount into a price rise on the six other days.

**Cost.** A lasting cut that starts on the discount's weekday, and is no deeper than the discount, needs a plan row for the next day.

**Test.** `test_known_price_keeps_a_recurring_discount_on_its_weekday`.
