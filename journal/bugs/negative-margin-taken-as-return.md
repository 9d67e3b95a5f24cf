# Sales below cost were subtracted

**Found by** an independent tester (a model) who retested the store agent's fixes.

**Symptom.** A total 20% too low with a column `GP`.

**Cause.** I had made [every negative amount a return](sales-guessed-meaning.md), and told margins by four words.

**Fix.** Beside prices, the column must be near units times price. Without prices, a negative value that repeats no price of its product is a
question, unless the header names revenue.

**Test.** `test_export_gives_its_total` and `test_question_offers_the_right_total` in `tests/forecast/test_wrong_totals.py`.
