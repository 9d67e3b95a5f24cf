# The discount of a bulk sale became the regular price

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** 423 units for 140, beside the warning that the sale was left out. Three half-price units among 23 gave 191 for 145.

**Cause.** Only the units were masked, and the last day's mean price applies to the horizon.

**Fix.** The price is cleared too, with its copies on the adjacent days without a row. A last daily price that is under 15% below the median of the last three is replaced by it,
so a real small cut counts one day later.

**Test.** `test_exceptional_sale_sets_no_price`, `test_price_of_a_bulk_sale_does_not_last_until_the_next_sale`.
