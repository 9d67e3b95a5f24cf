# A bulk sale with a volume discount tripled the order

**Found by** a review of the code of 0.3.0, and reproduced by an independent tester (a model) who tested the store agent.

**Symptom.** 98 units for 35.

**Cause.** Any price 5% below the earlier ones explained a peak of any size.

**Fix.** A lower price explains at most three times the largest earlier sale, times the price ratio to the fifth power. Two bulk sales on consecutive
days remain open: the second looks like the lasting rise that must be followed.

**Test.** `test_bulk_sale_with_a_volume_discount_is_left_out`.
