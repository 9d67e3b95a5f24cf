# One day appended below another store's section was dropped

**Found by** an independent tester (a model) of the store agent.

**Symptom.** Under `--where 'section title!=Store: South'`, 57 of 60 units remained, with exit status 0.

**Cause.** The [refusal](second-shift-dropped-with-voids.md) needed two days that no other section has.

**Fix.** One suffices if it is the section's only day that follows a repeated header or another row without a sale.

**Open.** Without a header, or with one for every day, the file equals that of a [store that was closed on the last day](section-ends-inside-another-store.md), which must be read.

**Test.** `test_single_report_appended_below_an_excluded_store_is_refused`, and the expected failure `test_single_day_appended_below_an_excluded_store_is_not_dropped`.
