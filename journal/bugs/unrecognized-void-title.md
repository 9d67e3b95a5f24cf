# Voids under `VOIDS` or `Voids:` counted as sales

**Found by** an independent tester (a model) who retested the store agent and the weights.

**Symptom.** 2,200 units for 2,000. The same held for a title in the second column or beside its total. A promotion of `0.00 kr` counted as one.

**Cause.** The plural was removed before case and punctuation, one repeated title could always continue its day, and a title had to be a lone first cell. The flag was uppercased before its currency was removed.

**Fix.** Titles are normalized first. The untitled starts of appended reports count as another title, so unknown words overlap too. A known word is a title in any column or beside a total, unless a new day
follows, which makes it a summary line. Currencies of flags match in any case.

**Test.** `test_question_offers_each_possible_total`, `test_summary_line_above_the_next_day_is_no_section`, `test_discount_of_zero_in_a_lowercase_currency_is_no_promotion`.
