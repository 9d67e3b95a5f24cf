# No offered answer selected a store whose title has a number and a date

**Found by** an independent tester (a model) of the store agent's fixes.

**Symptom.** For `Store 1 2027-01-05` and `Store 2 2027-01-05`, the offers had literal dates and summed both stores. No release had the bug.

**Cause.** Since [the fix of dropped rows](saved-store-title-drops-own-rows.md), the offer used the form with the most distinct texts, which is the one with dates.

**Fix.** A form with a literal date is not offered.

**Rejected.** The most masked form with two distinct texts would merge `Store 1` and `Store 2` as soon as the file also has `Bakery`.

**Cost.** None is known.

**Test.** `test_offered_selection_of_a_numbered_store_masks_the_date`.
