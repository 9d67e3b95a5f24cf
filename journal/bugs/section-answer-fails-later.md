# The answer for a section of voids gave wrong totals later

**Found by** an independent tester (a model) who retested the store agent and the weights.

**Symptom.** Under `--where 'section title!=Voids'`, a second page of voids and a new section `Waste` counted as sales, and appended days were dropped.

**Cause.** Any filter on the title turned the [check](titled-sections-summed.md) off. A page number ended a section, and nothing else did.

**Fix.** The remaining sections are still checked. A page number is no title. A section that only revisits earlier days ends at a repeated header above a new day.
One that adds days does not, since a long report under `Store: North` repeats its header too.

**Limit.** An empty section without a header of its own, directly above an appended report, takes that report for its rows.

**Test.** `test_section_of_voids_spans_pages_and_ends_at_an_appended_day`, `test_question_offers_each_possible_total`.

The end of a section was later [narrowed](section-ends-inside-another-store.md), and that limit became a [refusal](excluded-section-drops-appended-days.md).
