# A product that had just been delivered was discontinued

**Found by** an independent tester (a model) who retested the store agent's fixes.

**Symptom.** 0 units until its first day had ended.

**Cause.** I had [required a plan](never-sold-product-is-ordered.md) for `new`.

**Fix.** Stated stock lists it too, for up to 14 days without a sale, and so does a sale of the running period.

**Test.** `test_delivered_product_is_new_before_its_first_sale`.
