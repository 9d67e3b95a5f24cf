# A saved choice of a store left out that store's rows

**Found by** an independent tester (a model) of the store agent.

**Symptom.** After `section title=Store: North Shift: early` was saved, the rows under `Store: North,Shift: late` were dropped as another store's: 1,260 units for 2,482.

**Cause.** Every other title with the same text before the first colon was taken for another store. The offered answer also held subtotals and week numbers.

**Fix.** A title is left out unasked only if it shares no further word with the selected one. The answer is offered in the form with the fewest numbers that tells the titles apart.

**Rejected.** Matching by the first cell alone would count `Store: North,Voids` without a question.

**Cost.** `Store: High Street` beside a selected `Store: Main Street` needed an answer of its own, until [a later fix](store-title-with-common-word-is-refused.md).

**Test.** `test_saved_choice_of_a_store_never_leaves_out_its_later_rows`.
