# After the conversion to TLS, the copies from before it never formed a quorum

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** With the old data directories put back, `cluster up` started nodes that never became ready.

**Cause.** It decided from the configuration alone that the conversion was done, while etcd's member list had only `http://` URLs.

**Fix.** If no disk has a member with another URL, `cluster up` turns `etcd_tls` off and converts again. `fedkin serve` sees only one disk, which may be the only old one
and then rejoins by itself, so it starts, and logs `etcd_not_converted` with the remedy. [A later fix](etcd-open-after-upgrade.md) made both unnecessary.

**Test.** `test_conversion_leaves_node_toml_to_the_old_release_and_is_repeated_on_old_copies`.
