# No alert fired while every sync of the store agents failed

**Found by** an independent tester (a model) who tested the operator's tools with Prometheus 2.42.

**Symptom.** In a replacement cluster whose federation had not been restored, all syncs failed and no rule became pending.

**Cause.** `FedkinUploadsFailing` counted only `put_upload`. A client that has just started reads its status first, and its sync ends there.

**Fix.** The rule also counts `get_client_status`. Its threshold is still for the whole cluster, so a small federation can fail unnoticed beside a busy one.

**Test.** `test_alert_counts_the_sync_that_fails_before_its_upload` applies the rule's selector to a node's metrics, and failed before. The tester's case with a real Prometheus passes too.
