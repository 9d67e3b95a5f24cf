# Two state directories overwrote each other's renewed token

**Found by** an independent tester (a model) of the client library, by reading.

**Symptom.** One client renewed the token while another, with the same credentials file, saved a pending one. The second got 401 from then on.

**Cause.** Each wrote its own view to the copy beside the credentials file, under its own lock.

**Fix.** The copy is read, merged and written under a lock file of its own. The first fix locked the directory, so another program's lock on it prevented the copy, as an independent tester (a model) of this fix showed.

The tester of the clients read that a lock file of another user, as after one run as root, would silently stop all updates of the copy. Without permission for the lock, the copy is now merged and written unlocked.

**Tests.** `test_renewal_in_one_state_directory_survives_a_concurrent_one_in_another`, `test_lock_file_of_another_user_does_not_stop_the_copy_of_the_tokens`.
