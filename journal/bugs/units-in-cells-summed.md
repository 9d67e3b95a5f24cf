# `20 pcs` and `0.5 kg` were summed

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** 20.5 units. `2 lb` and `500 g` gave 2.5. `500 g` under `Weight (g)` was divided twice, `99¢` was a price of 99, and `0.00 EUR` a
promotion.

**Cause.** The number parser dropped the text beside a number.

**Fix.** The unit in a cell becomes the row's unit of measure, so the existing question and `--unit-factor` apply. A header's unit applies only to
cells without one. Cents are divided by 100, and a flag loses its currency.

**Test.** `test_question_offers_each_possible_total`, `test_unit_factor_converts_the_unit_in_a_cell` and
`test_cents_and_amounts_of_zero_keep_their_values` in `tests/forecast/test_doubtful_exports.py`.
