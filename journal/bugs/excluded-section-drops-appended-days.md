# Leaving out a section of voids dropped the days appended below it

**Found by** an independent tester (a model) who rechecked the latest fixes.

**Symptom.** Under `--where 'section title!=Voids'`, 15 of 600 units remained without repeated headers, and 75 with exports that overlap by a day.

**Cause.** Nothing in such a file marks the end of the section, so it ran to the next title.

**Fix.** The export is refused if the excluded or negated rows have a day that no other section has. An unknown title can be a store with other opening days, so there only the last row's day counts,
and under a title such as `Store: South` none does. `--count-unknown 'section title'` confirms the section.

**Cost.** These exports still cannot be read (`test_days_appended_below_an_excluded_section_count`, an expected failure). Voids on a day without any sale are refused too.

**Test.** `test_excluded_section_with_days_of_its_own_is_refused`.

The refusal was later [widened](second-shift-dropped-with-voids.md).
