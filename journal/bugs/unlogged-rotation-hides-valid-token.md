# A rotation that could not be logged hid the valid token

**Found by** an independent tester (a model) who tested the operator's tools, as a lead from reading.

**Symptom.** If the change log could not be written, the new token was valid but stayed in `CLIENT_ID.toml.new`. The error said only to run `cluster status`.

**Cause.** The file is renamed after the call, which also fails for the log.

**Fix.** Every error that leaves the outcome open names that file, and says to repeat the rotation.

**Test.** `test_rotation_that_cannot_be_logged_names_the_file_of_its_token`.
