# A promotion of a slow product was forecast at seven times its demand

**Found by** an independent tester (a model) who tested the weights and the evaluation.

**Symptom.** 1.46 units a day for 0.2, although promotions had no effect.

**Cause.** A till writes rows only for sales, and a day without a row counted as not promoted. So every promoted day had a sale.

**Fix.** Such a day takes the price and the promotion of the product's nearest row. Each sale then carries half of the gap on either side, which gives
the same rate under both labels if there is no effect. Filling forward is unbiased too, but an offer would then always begin with a sale, which the
model can see. An export that lists promoted days without a sale is left as it is. The cost is that a short promotion of a slow product is blurred, so
its lift is underestimated.

**Test.** `test_promotion_without_an_effect_has_no_lift_in_an_export_without_zeros`.
