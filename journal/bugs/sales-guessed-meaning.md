# Headers, phrases and amounts were guessed

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** 2,163 units for 89, `Refund requested` negated a sale, and a negative amount far from the usual price counted as a sale.

**Cause.** `Quantity` outranked `Sold`, any known word decided a phrase, and a refund had to match the median price.

**Fix.** The two headers compete, and a column that explains the amounts is a question. A phrase has a meaning only if all of its words agree. Every
negative amount is a return, except under a header for margins. My first rule made Lightspeed's `ONACCOUNT_CLOSED` a question; other phrases with an
unknown word now are one.

**Test.** `test_export_gives_its_total`, `test_question_offers_the_right_total` and `test_export_is_refused_with_the_cause` in
`tests/forecast/test_wrong_totals.py`.
