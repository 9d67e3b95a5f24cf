# A restore's initial version counts as expired

**Found by** an independent tester (a model) of the models' lifecycle.

**Symptom.** In a restored federation, the second rollback of a client to before its first sync is refused, because inputs "have expired".

**Cause.** A version with the initial parameters has no history row. Only `base_version` named it, and the first rollback overwrote that. A missing row in an imported federation counted as expired.

**Fix.** The version is the initial one if the client's first upload since its enrollment, its erasure or a rollback to the initial parameters follows the point. The first attempt knew only the enrollment, which two seeds of `test_reference_model.py` showed.

**A regression.** That fix took the lowest sequence for the first upload. An independent tester (a model) of the core suspected that sequences out of order break it, and they did: with the order 2, 1, 3, 4
and expired lineages, a rollback to after the first reported the initial model as exact. A tester of the server showed it independently. Now every used sequence needs a receipt from after the point. That reads all receipts of such a client.

**A copy's source.** The same tester saw `--allow-expired` give a `source_version` after the target: it was the first retained later version, less 1. That copy has the initial parameters, so it now names version 0, as inexact.

**Tests.** `test_initial_version_of_a_suspension_does_not_count_as_expired`, `test_late_first_sequence_does_not_hide_an_expired_model`.
