# Slow readers aborted each other for ever

**Found by** an independent tester (a model) who reviewed the fixes of the HTTP server. Release 0.3.0 did not have this bug.

**Symptom.** At the limit for reads, none of 16 clients on 256 kbit/s got its model in 90 s.

**Cause.** The eviction of unread responses went by their age, and assumed at least 1 Mbit/s.

**Fix.** It goes by progress: TCP has sent nothing for 2 s. Only a response below the documented 64 kbit/s is aborted by age. Sparing the older
half, as for bodies, was rejected, because it still wastes the other half of the capacity.

**Test.** `test_response_that_is_being_read_slowly_is_not_aborted_for_another_read`.
