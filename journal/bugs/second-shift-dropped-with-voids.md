# Leaving out a section dropped a second shift, later pages or appended days

**Found by** an independent tester (a model) who tested the clients. A developer (a model) had noted the days below `Store: South`.

**Symptom.** Under `--where 'section title!=Voids'`, half of the order was missing if the till appended a report for each shift. Days appended below an excluded `Store: South` were dropped too,
and `section title=Store: North` kept only the first page. All had exit status 0.

**Cause.** The [refusal](excluded-section-drops-appended-days.md) needed a day that no kept section has, exempted titles with a label, and ignored filters that keep a section.

**Fix.** It also applies to those filters, to voids or the like with at least 20 rows and a quarter as many as the rest, and to a store's section that ends with two such days or recurs within one.
`(continued)` is no part of a title.

**Cost.** A store that was closed on the other's last two days, or has that much waste, needs `--count-unknown 'section title'`.

**What no rule can decide.** One day appended below another store's single section is the same file as one in which [this store was closed on that day](section-ends-inside-another-store.md). It is [still dropped](single-day-dropped-below-another-store.md).
A few appended rows of a known day are the same file as a second page of voids.

**Test.** `test_second_report_of_a_day_below_excluded_voids_is_refused`, `test_excluded_section_with_days_of_its_own_is_refused`, `test_filter_for_the_untitled_section_drops_no_appended_days`,
`test_kept_section_does_not_end_at_the_title_of_its_next_page`.
