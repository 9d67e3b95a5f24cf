# A clearance relists a discontinued product

**Found by** an independent tester (a model) of the store agent's last fixes. **Open.** Release 0.3.0 has it too.

**Symptom.** A product sold 20 units a day, nothing for 100 days, 60 units on one day, and nothing for ten more. Its order was 224, and 148 with 0.3.0.

**Cause.** More than [leftovers](leftover-relists-product.md) relists a product. A product that returns and sells out on its first day has the same rows, so no rule on the sales can tell them apart.
Without the exception for a [returned product](returned-product-taken-as-bulk-sale.md) the order was 151. That exception stays, since no order for a product on sale is worse.

**Test.** `test_clearance_does_not_relist_a_discontinued_product`, an expected failure.
