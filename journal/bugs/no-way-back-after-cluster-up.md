# Copies of the data directories did not allow a return to 0.2.0

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** After one `fedkin cluster up`, 0.2.0 refused every `node.toml`, although the changelog names only the data directories as the way back.

**Cause.** The conversion of etcd to TLS rewrote `node.toml` in format 2.

**Fix.** A file of format 1 stays as it is, and `etcd_tls` goes into `etcd-tls.toml` beside it, which earlier releases ignore.

Putting that file into the data directory would undo the conversion together with the data. But a node whose disk is emptied would then start without TLS and never rejoin.

**Test.** `test_conversion_leaves_node_toml_to_the_old_release_and_is_repeated_on_old_copies`.
