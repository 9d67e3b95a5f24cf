# `Temporarily out of stock` meant in stock

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** 67 units for a demand of 140.

**Cause.** Any unknown text was a true flag.

**Fix.** An unknown word states nothing, so the run of zeros decides, and a warning names it. Known words keep their meaning under a negated header,
where `Out of stock` had meant in stock.

**Test.** `test_only_a_known_word_states_the_stock`.
