# Two state directories overwrote each other's renewed token

**Found by** an independent tester (a model) of the client library, by reading.

**Symptom.** One client renewed the token while another, with the same credentials file, saved a pending one. The second got 401 from then on.

**Cause.** Each wrote its own view to the copy beside the credentials file, under its own lock.

**Fix.** The copy is read, merged and written under a lock file of its own. The first fix locked the directory, so another program's lock on it prevented the copy, as an independent tester (a model) of this fix showed.

**Test.** `test_renewal_in_one_state_directory_survives_a_concurrent_one_in_another`.
