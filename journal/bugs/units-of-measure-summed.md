# Cases were summed with pieces

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** One factor for cases of 24 and of 6 gave 520 units for 340, and `CA` beside `CAN` was no question.

**Cause.** Converted and empty units were not compared, and similar names overrode the prices.

**Fix.** Prices that differ by over 2.5 times override both. One factor cannot serve two sizes, so that file is refused.

**Test.** `test_one_factor_for_cases_of_two_sizes_is_refused`, `test_question_offers_the_right_total`.
