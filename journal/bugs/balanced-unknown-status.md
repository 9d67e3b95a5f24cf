# Cancelled rows counted if no word filled most rows

**Found by** a developer (a model) who fixed an earlier bug of the reader.

**Symptom.** 9 units for 5, with `Valmis` and `Peruttu` under `Tila`.

**Cause.** A column of unknown words was [a question](wrong-totals.md) only if one word filled 60% of the rows.

**Fix.** Any column of up to six unknown words is a question, with an answer that leaves out each word. That alone stopped four of the twelve
generated till formats, over `Lunch` and `Dinner` or the names of users. So the 60% still apply if another column says what a row is, by its header or
by separating the signs. A column with one value a day, such as a season, is no question. The cost is one question for a plain file with cashiers
under an unknown header. No rule can be complete: a cancelled row equals a paid one in every number, so a file with a status in digits, in free text
or in a second unknown column is also a valid file with a harmless label, and only a question about every column would cover it. `inspect` prints the
units by each value for that reason.

**Test.** `test_question_offers_each_possible_total` and `test_export_is_read_without_a_question` in `tests/forecast/test_doubtful_exports.py`.
