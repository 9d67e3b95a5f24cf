# `fit` returned a blend with an infinite loss

**Found by** an independent tester (a model) of the weights.

**Symptom.** A client with a trained model got a blend with 26% errors.

**Cause.** Gains omit the batches on which the blend's loss is not finite, so the worst blends had no evidence against them.

**Fix.** The choice is checked on all rows, and replaced by the best model with a finite loss. See [the explanation](../fit-protocol-and-isolation.md#the-choice-with-new-rows) for the alternatives and costs.

**Test.** `test_blend_with_an_infinite_loss_is_not_returned`.
