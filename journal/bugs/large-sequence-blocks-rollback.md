# One large sequence blocks a rollback

**Found by** an independent tester (a model) of access control.

**Symptom.** A client uploads with a sequence above 2^62. A rollback to a model with that input stays at 20 of 20 pending clients, and the log does not name the client.

**Cause.** Sequences go up to 2^63 - 1, but `CopiedModel.inputs` declares them as counters, up to 2^62. The record was invalid, and the driver began every retry with the same group.

**Fix.** The rule uses that number only to check that the input is not erased, so the sender clamps it to 2^62. A wider type would need a level, since 0.5.0 could not decode it.
The driver now checks each copy alone, commits the copies of a rejected group one by one, and names the client that fails.

**Cost.** The copy is exact, but such an upload does not become its client's neighbor upload again. If the client was erased at a sequence above 2^62, its later uploads are left out, and the copies are reported as inexact.

**Tests.** `test_largest_sequence_is_an_input_of_exact_copies` and `test_invalid_copies_hold_up_no_other_client`.
