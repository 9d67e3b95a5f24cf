# A repeated `enroll` left the enrollment out of the change log

**Found by** an independent tester (a model) who reviewed the fixes of restores.

**Symptom.** `client enroll` was killed after its commit, and its repetition exited with 0. A restore then dropped those clients without a word.

**Cause.** The second run had nothing to register, and only a registration wrote to the log.

**Fix.** A run that finds its clients enrolled logs the cluster's recent changes too.

**Test.** `test_repeated_enrollment_logs_what_the_interrupted_one_committed`.
