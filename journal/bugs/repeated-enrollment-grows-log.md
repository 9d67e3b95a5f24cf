# Each repetition of a plain HTTP enrollment grew the change log

**Found by** an independent tester (a model) who retested the fixes of the operator's tools.

**Symptom.** A job that posted the same 2,000 clients 100 times left a log of 19 MB.

**Cause.** A regression of [the nodes' entries](restore-undoes-unlogged-revocation.md), which had every client of the request.

**Fix.** A node remembers the credentials that it has appended, and leaves those out. Logging only what the request changed would be wrong: the retry of a request whose node died after the commit changes nothing, and must log it.

**Cost.** Each node logs a repeated request once after each start, and keeps one credential for each such client and history in memory.

**Test.** `test_repeated_enrollment_logs_only_the_new_clients`.
