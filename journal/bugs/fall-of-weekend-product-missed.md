# The order misses the fall of a weekend product

**Found by** an independent tester (a model) of the last fixes. **Open,** without an attempt. Release 0.3.0 has it too.

**Symptom.** Ten products sold ten times as much on two weekdays as on the others. 21 days after a sixfold fall, their median order was 2.7 times the demand, against 1.2 before the
[fix for ended peaks](ended-peak-inflates-order.md). It was 1.1 if the last ten days had two strong days instead of four.

**Cause,** by reading. `_find_distant_runs` needs nine of ten earlier days above twice the plain mean of the last ten. The weak weekdays do not reach that.

**Test.** `test_order_follows_the_fall_of_a_weekend_product`.
