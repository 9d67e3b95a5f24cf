# A diverged upload was blended with the weight of its predecessor

**Found by** an independent tester (a model) who tested the weights.

**Symptom.** With concurrent syncs and no fault, healthy clients got committed models of 1e29: 20 to 25 of them per 87 to 143 huge uploads.

**Cause.** A selection named clients, and `plan_blend` resolved them to their latest uploads. The selection runs on a round's thread, so the event loop
could commit a neighbor's next upload in between. Any smaller change, such as another type, passed the same way.

**Fix.** The profile table stores each row's upload with the row, in the same queued write, and a selection returns those uploads while it holds the table.
The plan uses them, unless one has been erased. A displaced upload stays readable, as it always had to between the plan and the blend.

Selecting again after a mismatch was the alternative. I rejected it on paper: under load most selections have a neighbor that has just changed, so a client could starve.

**Cost.** An input can be one upload older than the latest at the time of the plan.

**Test.** `test_plan_has_the_compared_upload_and_not_a_later_one`.
