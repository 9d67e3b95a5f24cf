# A node without a quorum was `ready` in JSON

**Found by** an independent tester (a model) who tested a record of clients' requests.

**Symptom.** With two of three nodes killed, `cluster status --json` called the third `ready`.

**Cause.** The state ignored the quorum. The table and the dashboard each corrected it in their own way.

**Fix.** `no_quorum` is a state of [the one verdict](status-ignores-broken-link.md), and both corrections are gone.

**Test.** `test_node_without_a_quorum_is_not_ready_in_json`.
