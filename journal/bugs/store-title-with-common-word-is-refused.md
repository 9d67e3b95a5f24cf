# A saved store title stopped at stores whose names share a word

**Found by** an independent tester (a model) of the store agent's fixes.

**Symptom.** With `section title=Store: High Street` saved, `Store: Mill Street` was a question. Release 0.5.0 read the file rightly.

**Cause.** Since [the fix of dropped rows](saved-store-title-drops-own-rows.md), any common word marked a title as possibly the same store's.

**Fix.** A title of one cell with one key and no separator is another store's if its value starts with a word that the selection lacks.

**Rejected.** Comparing whole values, or undoing the earlier fix, would again drop `Store: North late` beside a selected `Store: North early` without a question.

**Still open.** `Store: London Mill` beside `Store: London High` has that same form and stays a question, as does a common word in a title of several cells.

**Cost.** `Shift: late North` in one cell, beside a selected `Shift: early North`, is left out without a question, as in 0.5.0.

**Test.** `test_selected_store_excludes_stores_whose_names_share_a_word`, `test_title_that_may_name_the_selected_store_gets_a_question`.
