# Replacing an outdated copy hid a move, a deletion or a missing log

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** A cluster started from old copies of its data directories, or was rolled back. After `restore --replace`, `resume` asked nothing, although the federation had moved since,
or a listed log was missing. A revoked token worked, and after a move both clusters served. A deletion of the old copy had the same effect.

**Cause.** The entry of the old copy's end was the last event, and `resume` read only that one.

**Fix.** Only a later `state` ends a move, and a replacement ends no deletion. The end of a copy that was not compared with the log adds its logs to those that were required before it.

**Cost.** `resume` asks for logs in these cases.

**Tests.** `test_end_of_an_outdated_copy_hides_no_move`, `test_replacement_of_an_outdated_copy_hides_no_deletion`, `test_replacement_of_an_outdated_copy_hides_no_missing_log`.
