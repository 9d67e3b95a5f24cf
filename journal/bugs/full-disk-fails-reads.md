# Refused uploads failed the reads of their round

**Found by** an independent tester (a model) of the storage.

**Symptom.** With full disks and retrying clients, 29 to 38% of the reads got 503.

**Cause.** The refusal was an exception of the whole round.

**Fix.** The uploads get their refusal at once, and the round goes on for its reads. Putting the reads back into the queue was rejected, since each
later round has a doomed upload too.

**Test.** `tests/server/test_separate_failures.py`: `test_refused_uploads_fail_no_read_of_their_round`, for a refusal before and after the frames are
sent.
