# One day appended below another store's section was dropped

**Found by** an independent tester (a model) of the store agent.

**Symptom.** Under `--where 'section title!=Store: South'`, 57 of 60 units remained, with exit status 0.

**Cause.** The [refusal](second-shift-dropped-with-voids.md) needed two days that no other section has.

**Fix.** One suffices if it is the section's only day that follows a repeated header or another row without a sale.

**Test.** `test_single_report_appended_below_an_excluded_store_is_refused`.

## Without a header, or with one for every day

**Open.** That file equals the one of a [store that was closed on the last day](section-ends-inside-another-store.md), and the day is dropped.

**Attempt.** The export was refused if such a day ended the file, unless the excluded store sold over twice the largest kept day.
An independent tester (a model) of the store agent's last fixes showed that this refused an ordinary export of two stores after each closed day of the kept one, such as every Sunday, so that store got no order.
The dropped day costs less: it counts as closed until the next day's export is refused. The rule was undone.

**Tests.** `test_kept_store_can_be_closed_on_the_last_day`, and the expected failure `test_single_day_appended_below_an_excluded_store_is_not_dropped`.
