# A repeated rollback misses a client from an earlier suspension

**Found by** an independent tester (a model) of the operator's tools, with random sequences of commands.

**Symptom.** After a restore and an enrollment before `resume`, one client's replaced training was applied.

**Cause.** A credential time of 0 stood for "enrolled during this suspension", but stays 0 for good. The order of enrollment then did not match the log's, and the fallback to all clients left out the same client.

**Fix.** The fallback leaves out only a client without that time that has been given a model in this suspension.

**Cost.** In that case a new client gets one more initial version, and all clients reload.

**Test.** `test_repeated_rollback_covers_a_client_from_an_earlier_suspension`.
