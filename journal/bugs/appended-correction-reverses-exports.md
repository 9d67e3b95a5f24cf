# An appended correction made the oldest export win

**Found by** an independent tester (a model) of the store agent's fixes.

**Symptom.** Below a noon export and an evening export, a correction of an earlier day gave 4,879 units for 4,968.

**Cause.** A fix for prepended corrections took descending last dates for exports that are added at the top. Any last block that ends earlier has those.

**Fix.** The first dates must descend too.

**Test.** `test_correction_of_an_earlier_day_below_two_exports_does_not_reverse_their_order`.
