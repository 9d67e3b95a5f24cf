# A product that the store does not carry was ordered

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** 141 units a week for a product with only zero rows, or one return.

**Cause.** Every product without an observed period was `new`.

**Fix.** `new` requires a plan row or an option, and gives a warning. The others are `discontinued`.

**Test.** `test_product_that_was_never_sold_or_planned_is_not_ordered`.
