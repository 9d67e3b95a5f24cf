# A single sale was followed by a stock-out

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** 12 units a week for a product that sold one in 400 days.

**Cause.** One sale had a frequency of 1, so any later zeros were improbable.

**Fix.** The first sale only starts the span, and the span has a further week.

**Test.** `test_stock_is_judged_by_the_sales`.
