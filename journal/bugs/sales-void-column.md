# Times and counts in a void column were misread

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** Dotted dates and Unix times disabled the column, a null date voided every row, and a count of 1 voided a day.

**Cause.** Anything like a number above 1 meant amounts, and any other text meant true.

**Fix.** `flag_columns.py` recognizes times first. An unknown word is a question, and so is a 1 in a file with one row per product and day.

**Test.** `test_export_gives_its_total`, `test_question_offers_the_right_total` and `test_export_is_refused_with_the_cause` in
`tests/forecast/test_wrong_totals.py`.
