# A product's return raised a weekly store's other orders

**Found by** the work on [the level guard](../level-guard.md), and a known issue of 0.5.0.

**Symptom.** After one of eight products had been missing for 13 weeks, the others got 5 to 11% too much (three generated stores).

**Cause.** The residual of its return was divided by the expected sales, 2 units, and not by its demand of 100. Huber's clipping then spread that outlier over all examples.

**Fix.** The scale and the limit are those of a product that sells its demand or nothing. The others now get 0 to 7% too much.

**Open.** Training also takes the missing sales for a fall of the store by 3%, and corrects for it. Leaving those periods out needs later sales, which must not reach an upload.

**Test.** `test_return_of_a_missing_product_hardly_raises_the_other_forecasts_of_a_weekly_store`.
