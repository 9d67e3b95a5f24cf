# Unknown statuses and subtotals gave wrong totals

**Found by** a review of the code of 0.3.0, and reproduced by an independent tester (a model) who tested the store agent.

**Symptom.** 24 units for 15, 314 for 157, and 7 for 14.

**Cause.** A column of unknown words was doubted only if its rows differed in sign, size or price. Subtotals needed a word, and with one, two
coincidences were enough.

**Fix.** A column of up to six words of which one fills 60% of the rows is a question. No number tells it from a column of cashiers or channels, so a
list of such headers is exempt; asking about every column would have stopped nearly every store. Products that each sum the rows since the last such
product are subtotals. A single product named `Total` with under three distinct sums is a question. The cost is one question for chains with such a
column under an unknown header.

**Test.** `test_export_gives_its_total`, `test_question_offers_the_right_total` and `test_export_is_refused_with_the_cause` in
`tests/forecast/test_wrong_totals.py`.
