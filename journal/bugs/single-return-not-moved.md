# A return of one unit never moved to its sale

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** The sale stayed in the history, and the return vanished in a day without sales.

**Cause.** `redate_reversals` tested for less than -1.

**Fix.** It tests for less than 0.

**Test.** `test_return_of_one_unit_moves_to_its_sale` in `tests/forecast/test_doubtful_exports.py`.
