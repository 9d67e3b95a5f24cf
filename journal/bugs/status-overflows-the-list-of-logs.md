# Statuses under changing host names overflow the list of logs

**Found by** an independent tester (a model) who read the last fixes of the operator's tools.

**Symptom.** `cluster status` ran 65 times with one admin file and one log, each time under a new host name, as in a container. `resume` of the next backup refused that complete log: "more change logs were in use than the cluster can list". With one host name it resumes.

**Cause.** Since 2773d05 the status registers its log, by host name and path. The test passes at 434db60.

**Open.** No fix was tried.

**Test.** `test_status_under_changing_host_names_does_not_block_a_resume` is expected to fail.
