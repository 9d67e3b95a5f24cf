# A bad sector in `purged-count.1` ended every start

**Found by** an independent tester (a model) of the core.

**Symptom.** Each start ended with a traceback that named no file.

**Cause.** Damaged content was handled, but a read error was not. Of the node's other small files, the scrub's position, the disk marker and the membership state handle it.

**Fix.** An unreadable count is 0, so the node purges again and rewrites the file.

**Test.** `tests/server/test_purge.py`: `test_node_with_an_unreadable_purged_count_starts_and_purges_again`.
