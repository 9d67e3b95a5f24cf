# The last `fit` of a finite schedule raises (open)

**Found by** an independent tester (a model) of the client library's fixes.

**Symptom.** With `OneCycleLR` stepped in `train`, the last call uploads and then raises `ValueError`, and so does its repetition.

**Cause.** Validation passes start from the scheduler's state after the uploaded pass, and step beyond `total_steps`.

**Fix.** None. Starting from the state before that pass would validate at other learning rates, and a search of many passes would still exceed the schedule. The manual names the workaround.

**Test.** Expected failure: `test_last_pass_of_a_finite_schedule_is_validated`.
