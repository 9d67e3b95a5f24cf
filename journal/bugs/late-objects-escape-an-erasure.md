# Objects that arrive late in a kept backup escape an erasure

**Found by** an independent tester (a model), by reading. The lead was that a paused former owner's late manifest could displace the one that an erasure has written.

**Symptom.** The late manifest lost the selection, since it lacked the rewritten segments. But its own segment stayed in the archive, with the erased client's upload.

**Cause.** The nodes judged a kept backup again only after another erasure or a restart.

**Fix.** They also do so when its listing changes, which deletes or rewrites the late objects.

**Cost.** One listing for each kept backup in each interval, and one more reading of its client rows after an erasure. Neither was measured.

**Test.** `test_erasure_reaches_objects_that_arrive_late_in_a_kept_backup`, which moves the files of a real step.
