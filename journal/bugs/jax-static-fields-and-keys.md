# `JaxAdapter` reset static fields and failed on random keys

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** `sync` returned the template's field, and a typed key raised `TypeError`.

**Cause.** The result always had the template's structure, and every leaf went through `np.asarray`.

**Fix.** The result has the structure of the argument. Keys stay local, as counters do.

**Test.** `test_static_field_keeps_its_value`, `test_counters_and_keys_never_leave_and_survive_a_restart`.
