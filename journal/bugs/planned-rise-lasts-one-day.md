# A planned rise lasted one day

**Found by** an independent tester (a model) of the store agent.

**Symptom.** With dearer weekends, a plan row for a weekday was forgotten a day later: 1.30 times the demand. No release had the bug.

**Cause.** Ratios referred to the week's highest price, so five days counted as a discount that the plan had omitted.

**Fix.** [One estimate of future prices](future-prices-from-rules.md).

**Test.** `test_planned_rise_on_a_usual_weekday_lasts_beside_dearer_weekends`.
