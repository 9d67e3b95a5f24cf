# `--replaces` drops the load balancer and the certificate's names

**Found by** an independent tester (a model) who tested an operator's first month with default settings.

**Symptom.** Every command of the documented restore succeeded, and every store failed with `CERTIFICATE_VERIFY_FAILED`.

**Cause.** `--replaces` copied a list of two things, the CA and the archive.

**Fix.** It now copies everything except a list: the extra names, and each setting that all old nodes share and that identifies neither the cluster nor a
machine. So `monitoring_port`, on which the load balancer's check may depend, stays too.

**Test.** `test_replacement_keeps_the_load_balancer_the_extra_names_and_edited_settings` in `tests/transfer/test_statements.py`.

**Cost.** A rehearsal of a cluster with a load balancer needs `--load-balancer none`, as `init` says.
