# A running client was locked out after losing its token files

**Found by** an independent tester (a model) of the client library, as a lead.

**Symptom.** Its next renewal failed, although it had the valid token in memory.

**Cause.** A renewal presented only the tokens of the files.

**Fix.** Without stored tokens it presents the one in memory, and saves it again. It costs nothing.

**Test.** `test_running_client_that_loses_its_token_files_renews_the_token_in_its_memory`.
