# A slice's last holder without etcd blocked all models

**Found by** an independent tester (a model) who followed up the leads in the core.

**Symptom.** With two holders dead and the third cut off from etcd, every sync got `model_pending`.

**Cause.** That holder still counted as serving, so no node stood in. It could not catch up with a frozen ledger.

**Fix.** Once all holders have been asked, a holder whose heartbeat reports no quorum no longer prevents a stand-in. Replacing every holder that
declines was rejected: a holder declines briefly whenever it catches up, and a stand-in copies all latest uploads.

**Test.** `tests/server/test_separate_failures.py`: `test_node_stands_in_for_a_last_holder_that_is_cut_off_from_the_ledger`.
