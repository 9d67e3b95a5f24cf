# A cut first export was accepted

**Found by** a review of the code of 0.3.0.

**Symptom.** A last row of 125 units was read as 1. A file that ended early in its last day gave most products a day without sales.

**Cause.** A cut was [recognized](cut-export-accepted.md) only by comparison with an earlier export.

**Fix.** The file is compared with itself. Without a final line break, a last number of at most a quarter of its product's smallest and an eighth of
its largest is a question, unless its period is running. Without an earlier export, the agent refuses a last day that lacks a quarter, and at least
five, of the products that had a row on each of the 14 days before. What remains cannot be decided from the file: one that is cut after the last row
of a product or a day, or from 12 units to 1 for a product that also sells 1, is byte for byte a complete export of another store. Missing days are
refused by their age, and missing products get no row in the order.

A last price that is the beginning of the one before, and below all earlier ones, is a question too.

**Test.** `test_question_offers_each_possible_total`, `test_last_complete_day_without_its_usual_rows_is_cut`, and, beside
`test_first_export_that_is_cut_in_its_last_day_is_refused` of `test_agent.py`, their controls in `tests/forecast/test_doubtful_exports.py`.
