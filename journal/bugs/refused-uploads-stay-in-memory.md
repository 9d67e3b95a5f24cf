# Each refused upload kept its body

**Found by** an independent tester (a model) who reviewed the code.

**Symptom.** 180 refused uploads of 16 MiB, one at a time, left a node at 3.4 GB.

**Cause.** A round stores its error in the upload's future. Raising it adds the request's frames to its traceback, and those refer to the upload. Only
the cycle collector frees that, and it runs once in 20,000 objects, whatever their size.

**Fix.** `drop_traceback` removes the traceback and the chained errors at the two points that every expected error passes: when a round stores it, and when it
becomes a response. The first is needed because a future keeps its own reference to the traceback that the error had when it was stored.

**Test.** `test_refused_uploads_do_not_keep_their_bodies`, for a full disk and for a NaN.
