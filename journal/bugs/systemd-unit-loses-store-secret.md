# Under the systemd unit the secret had no copy

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** After a lost state directory the store shared nothing, and nothing had warned of it.

**Cause.** The unit made the credentials' directory read-only, and the agent suppressed the error. It also overwrote a damaged copy that might be the only one.

**Fix.** The unit may write there. Elsewhere the agent warns in each cycle. A damaged copy is replaced only from the original.

**Test.** `test_service_may_write_the_copy_of_the_secret`, `test_secret_without_a_copy_is_reported`, `test_damaged_copy_of_the_secret_is_replaced_only_by_the_original`.
