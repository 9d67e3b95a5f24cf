# Unknown words in a header were ignored

**Found by** an independent tester (a model) who rechecked the store agent.

**Symptom.** 6 units for 10 with `Total Markup`, and 177 units of stock under `Menge (Lager)` as sales.

**Cause.** A header was revenue if it contained a word for revenue, and a qualifier was harmless unless it was on a list.

**Fix.** Both tests are inverted. A negative amount that repeats no price is a refund only if the whole header consists of words for revenue. A
qualified header holds sales only if it says so, or an amount is proportional to it. Otherwise each is a question.

**Test.** `test_question_offers_each_possible_total` and `test_export_is_read_without_a_question` in `tests/forecast/test_doubtful_exports.py`.
