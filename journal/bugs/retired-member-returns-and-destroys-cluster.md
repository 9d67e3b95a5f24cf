# A retired member returned, and a later replacement removed it

**Found by** an independent tester (a model) who tested the core.

**Symptom.** A node started briefly on an empty directory, and then on its real disk, and was `ready`. The next disk replacement on another node ended the quorum for
good.

**Cause.** The brief start retired the member before any peer had recorded a later disk version, so the real disk passed the check. A promotion removes any retired
voter, assuming that it is dead.

**Fix.** The peers record a new generation before the retirement, so the real disk is old. A running member that 0.3.0 has left retired removes the orphaned learner and
takes its URL back, and is the last choice for a removal.

**Test.** `test_disk_that_returns_after_a_start_on_an_empty_directory_gets_a_new_member`, `test_running_member_that_release_0_3_0_left_retired_gets_its_url_back`.
