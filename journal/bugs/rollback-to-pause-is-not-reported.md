# A rollback to a move's pause was reported only until the pause's timeout

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** A move's source was rolled back to a snapshot from the pause. Once the pause had ended, both clusters were active, and `cluster status` exited with 0.

**Cause.** Any change of the phase in a round after the logged hand-over counted as a cancellation.

**Fix.** A `move` entry has the phase's generation. The timeout reaches at most that generation, and a cancellation exceeds it. Entries of earlier releases lack the field, so only their round is compared.

**Cost.** One field in each `move` entry.

**Test.** `test_end_of_a_rolled_back_pause_is_no_cancellation_of_the_move`.
