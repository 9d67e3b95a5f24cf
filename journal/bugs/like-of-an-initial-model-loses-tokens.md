# `like=` of a client with the initial parameters loses the new tokens

**Found by** an independent tester (a model) of the models' lifecycle.

**Symptom.** `enroll_clients(like=...)` enrolls the clients, then raises `ConflictError`, and never returns their tokens.

**Cause.** The check before the enrollment took any version above 0 for a model, but a restore, an erasure and a rollback also raise the version of the initial parameters.

**Fix.** It asks for an upload or a lineage. That also accepts a source that has only called `upload()`. Any later error, as in an outage, carries the credentials.

**Test.** `test_source_with_the_initial_parameters_is_refused_before_the_enrollment`.
