# Reversals were paired with unrelated sales

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** 17 units for 8, and 70 for 77 with receipt numbers that restart daily.

**Cause.** Pairs needed only the product and size, over any distance, and receipts were compared without their date.

**Fix.** A reversal takes the latest earlier sale within 31 days, or a year if that sale is marked. A refund of a part restores one sale, and only if
it is named a refund. A cancelled refund reverses nothing. Receipts include the date if over a fifth of them recur on several.

**Test.** `test_export_gives_its_total`, `test_question_offers_the_right_total` and `test_export_is_refused_with_the_cause` in
`tests/forecast/test_wrong_totals.py`.
