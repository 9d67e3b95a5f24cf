# Another store's rows counted after a day on which this store was closed

**Found by** an independent tester (a model) who rechecked the latest fixes.

**Symptom.** With a header for each day, `--where 'section title!=Store: South'` gave an order of about 320 units for 70.

**Cause.** [Any section ended at a repeated header above its first new day](section-answer-fails-later.md). The first store's closed day was such a day.

**Fix.** A section ends there only if no earlier day follows in it, and its title names voids or the like, or recurs. A title with a label and a value, such as `Store: South`, never ends that way.
The dates alone do not suffice: the closed day can be the last one.

**Cost.** Days appended below a single title in an unknown word are [refused](excluded-section-drops-appended-days.md).

**Test.** `test_section_of_another_store_continues_on_a_closed_day`.
