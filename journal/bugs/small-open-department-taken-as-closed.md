# A day on which only the bakery sold was erased

**Found by** an independent tester (a model) who retested the store agent's fixes.

**Symptom.** 0 units on Sundays for a demand of 60.

**Cause.** My rule for [stray sales](stray-sale-opens-closed-day.md) counted only products.

**Fix.** The units must also be at most five, or a twentieth of those products' usual ones.

**Test.** `test_day_on_which_only_a_small_department_sells_is_open`.
