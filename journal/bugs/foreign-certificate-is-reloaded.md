# A running node loaded another cluster's certificate

**Found by** an independent tester (a model) of the defaults, who renewed from the directory of a lost cluster.

**Symptom.** Within a second of the copy, every new connection to the node failed. Its existing links stayed, so the status showed it as `ready`.

**Cause.** A reload checked only that the key matches the certificate.

**Fix.** New files are loaded only if both the loaded and the new `ca_file` have their issuer, and if they keep the cluster's name and the node's host. Otherwise the node keeps its certificate, logs
`certificate_rejected` and is `partitioned`. A CA can still be changed in two steps, through a `ca_file` that has both.

**Limits.** etcd reads the files itself, so it opens no new connection until they are replaced, and a start has nothing to compare them with. Giving etcd verified copies was rejected: files in memory are
unreadable for the child of a process with capabilities, and the data directory must not hold the key. A new node state was rejected, since the commands of 0.5.0 could not decode it.

**Cost.** Two signature checks after each change of the files.

**Test.** `test_node_keeps_its_certificate_if_the_files_are_no_renewal`.

**Regression (found by an independent tester, a model, of this fix).** The expiry metric followed a certificate whose key did not match. `ContextLoader` now loads the pair first: `test_expiry_is_that_of_the_served_certificate_while_the_key_does_not_match`.

**The neighboring case (found by an independent tester, a model, of the changes).** A key that did not match, or a missing file, counted as a copy in progress for good. The status exited with 0, while a restarted peer could not reach
that node's etcd. Any unusable files are now reported at the second consecutive check, a second later: `test_node_reports_a_key_file_that_etcd_cannot_use`.
