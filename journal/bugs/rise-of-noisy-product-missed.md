# The order misses the rise of a noisy product

**Found by** an independent tester (a model) of the last fixes. **Open,** without an attempt. Release 0.3.0 has it too.

**Symptom.** The demand for ten products varied by 40% from day to day. 21 days after a sevenfold rise, their median order was 60 to 67% of the demand. With Poisson noise alone it was 89%.

**Cause,** by reading. After a rise, 85% of the days and each of the last three must be near the new level. `_ROOT_TOLERANCE` does not depend on the product's dispersion.

**Test.** `test_order_follows_the_rise_of_a_noisy_product`.
