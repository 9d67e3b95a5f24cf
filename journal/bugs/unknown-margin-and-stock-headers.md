# Unknown words in a header were ignored

**Found by** an independent tester (a model) who rechecked the store agent.

**Symptom.** 6 units for 10 with `Total Markup`, and 177 units of stock under `Menge (Lager)` as sales.

**Cause.** A header was revenue if it contained a word for revenue, and a qualifier was harmless unless it was on a list.

**Fix.** A negative amount that repeats no price is a refund only if the whole header consists of words for revenue, and is otherwise a question.
My first fix also asked about every unknown qualifier, which stopped `Aantal (stuks)` and `Quantity (Base)`, as an earlier tester's script showed. Now the
values decide: sales rise as often as they fall, and a column in which over 60% of a product's changes have one direction is a question. A stock that is
refilled every second day or more often has the values of sales, so only its header could tell it.

**Test.** `test_question_offers_each_possible_total` and `test_export_is_read_without_a_question` in `tests/forecast/test_doubtful_exports.py`.
