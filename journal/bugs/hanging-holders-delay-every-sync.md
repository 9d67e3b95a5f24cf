# Holders whose reads hang delay every sync (open)

**Found by** an independent tester (a model) who tested the core: calls took 4 to 7 s, and up to 39.5 s. None of 3,759 failed.

**Symptom.** On seven nodes without a cache, with hanging reads on the three holders of a slice, rounds of eight syncs took 7 to 17 s. The models were complete.

**Cause.** No node remembers the hang. Each blend waits `UPLOAD_TIMEOUT_S` (4 s) before it asks a stand-in, and each copy of the stand-in waits `TRANSFER_TIMEOUT_S` (2 s) for each hanging holder that it chooses.

**Failed attempt.** A reader that skips a node with an unanswered request brought the rounds to 5.1 to 8.5 s. The 4 s remain, and one hanging sector would then hide all other fragments of that node.
A shorter wait was not tried: it is what keeps a slow disk from making a stand-in copy all latest uploads. A fix needs the holders to report hanging reads in their status.

**Test.** `test_only_the_first_sync_waits_for_holders_whose_reads_hang` in `tests/known_issues`.
