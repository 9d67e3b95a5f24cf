# An irregular weekday discount priced the whole order

**Found by** an independent tester (a model) of the store agent.

**Symptom.** On the discount's day, orders were 1.45 to 1.62 times the demand if its depth varied, or two holidays or a promotion hid it. Release 0.5.0 has the bug too.

**Cause.** The weekday's ratio came from three calendar weeks, and was their smallest discount. What it left of today's price lasted.

**Fix.** [One estimate of future prices](future-prices-from-rules.md).

**Test.** The generated stores of `create_running_discount`.
