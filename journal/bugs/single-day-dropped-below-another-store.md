# One day appended below another store's section was dropped

**Found by** an independent tester (a model) of the store agent.

**Symptom.** Under `--where 'section title!=Store: South'`, 57 of 60 units remained, with exit status 0.

**Cause.** The [refusal](second-shift-dropped-with-voids.md) needed two days that no other section has.

**Fix.** One suffices if it is the section's only day that follows a repeated header or another row without a sale.

**Test.** `test_single_report_appended_below_an_excluded_store_is_refused`.

## Without a header, or with one for every day

That file equals the one of a [store that was closed on the last day](section-ends-inside-another-store.md), and the day was dropped.

**Fix.** The export is refused if such a day ends the file. The exception is a store that its units identify: both that day and the section's median day exceed twice the largest kept day.

**Cost.** If the excluded store comes last, and alone has sales on the last day, the export is refused until the kept store has a sale on that day or a later one, or `--count-unknown 'section title'` is passed.
An appended day of over twice the store's record, below a store that is as large, is still dropped (`test_record_day_appended_below_a_larger_store_is_not_dropped`, an expected failure). With daily headers, that is the very file that `test_section_of_another_store_continues_on_a_closed_day` requires to be read.

**Test.** `test_single_day_appended_below_an_excluded_store_is_not_dropped`.
