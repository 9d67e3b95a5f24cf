# The promotion column told the evaluation which held-out days had a sale

**Found by** an independent tester (a model) who tested the weights and the evaluation.

**Symptom.** A WAPE of 0.63 where none below 1 is possible.

**Cause.** [A day without a row counted as not promoted](promotion-of-slow-product-inflates-order.md).

**Fix.** The same. The published data sets list their zeros or have none.

**Test.** `test_promotion_without_an_effect_has_no_lift_in_an_export_without_zeros`.
