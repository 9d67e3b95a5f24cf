# Columns, sheets and rows were dropped silently

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** 6 units of 15, 35 of 70, and prices read as units.

**Cause.** Headers that were no dates, sheets without a header, and rows below another header were ignored.

**Fix.** Each is refused with its cause. A merged date covers a repeated product unless that row is a sum. `Mar 2 - 8, 2026` is a week, and a damaged
character in a number asks for the encoding.

**Test.** `test_export_gives_its_total`, `test_question_offers_the_right_total` and `test_export_is_refused_with_the_cause` in
`tests/forecast/test_wrong_totals.py`.
