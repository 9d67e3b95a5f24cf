# A large credential time makes every later backup unusable

**Found by** an independent tester (a model) who tested the code's assumptions about other software.

**Symptom.** `POST /logged-changes` accepted the time 2^62. After the next revocation, the plan of a take-over no longer decoded.

**Cause.** Each change gets a later time than the last, so the largest valid value left no room.

**Fix.** The route refuses times more than 1,000 years ahead. A fixed limit would have refused the successor of an accepted time when a later `resume` repeats
it.

**Test.** `test_logged_change_leaves_room_for_later_times` in `tests/transfer/test_suspended_copies.py`.
