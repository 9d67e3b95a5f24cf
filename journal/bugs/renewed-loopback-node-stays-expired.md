# A node without TLS stayed expired after a renewal

**Found by** an independent tester (a model) of upgrades.

**Symptom.** It showed `certificate_expired` until its restart.

**Cause.** Only the HTTPS listener reread the expiry times, which also cover etcd's certificate.

**Fix.** Without `tls`, a task rereads them every second.

**Tests.** `tests/cluster/test_certificates.py`.
