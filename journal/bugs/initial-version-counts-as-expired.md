# A restore's initial version counts as expired

**Found by** an independent tester (a model) of the models' lifecycle.

**Symptom.** In a restored federation, the second rollback of a client to before its first sync is refused, because inputs "have expired".

**Cause.** A version with the initial parameters has no history row. Only `base_version` named it, and the first rollback overwrote that. A missing row in an imported federation counted as expired.

**Fix.** The version is the initial one if the client's first upload since its enrollment, its erasure or a rollback to the initial parameters follows the point. The first attempt knew only the enrollment, which two seeds of `test_reference_model.py` showed.

**Test.** `test_initial_version_of_a_suspension_does_not_count_as_expired`.
