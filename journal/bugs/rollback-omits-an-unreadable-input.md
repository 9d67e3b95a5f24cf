# A rollback omits an input that is only unreadable

**Found by** the review of release 0.5.0, as a known limit.

**Symptom.** After 10 minutes of failed reads, the clients got a model without that neighbor, although its bytes were not lost.

**Cause.** The timeout turned "unreadable" into "lost", so that the rollback would end. But an exact copy needs its inputs only for the client's profile.

**Fix.** After the timeout an exact copy is committed with its whole lineage and without a profile. So the rollback ends, the model is delayed and not changed, and no sync chooses that client. A repetition of the command restores the profile, or omits the input if it has been lost since. The [first design](../rollback.md) rejected this because the client would have been a neighbor.

**What stays.** A copy that lacks another input needs a new digest, which needs the bytes. It still omits the unreadable input, and is reported as inexact in any case. Waiting without a limit would stop expiry and backups for the whole federation. Reading all inputs before the fence would double the time of every rollback, and leave the same case for a failure after it.

**Cost.** Such a client cannot read its model or upload until the input is readable, or is lost and the command is repeated.

**Tests.** `test_rollback_ends_with_the_unreadable_input`. The former test of the omission now runs on inexact copies, as `test_inexact_copy_ends_without_the_input_and_a_repetition_adds_it`.

**A regression.** An independent tester (a model) then erased a neighbor of such a client, whose reads got 500. The rebuild took the client's own input for a reason to restore its profile, without having read the inputs. Only a rollback
restores a profile now. The test is `test_erasure_rebuilds_a_copy_that_has_kept_an_unreadable_input`.

**Real read errors.** The same tester showed that the fix missed them: a holder calls a fragment missing after 5 minutes of errors, so the input was lost before the 10 minutes had passed. The tests had patched a later step. The
rollback now waits for 4 minutes. Errors that began earlier still count as a loss, which is an expected failure, `test_rollback_keeps_an_input_whose_read_errors_count_as_a_loss`. Keeping every lost input was rejected: a client whose input is
really lost could then never read the model that it must train from.
