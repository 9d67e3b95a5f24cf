# A full disk with the log on it left a node without etcd

**Found by** an independent tester (a model) who reviewed the code.

**Symptom.** After 20 s without space, the node ran no etcd, logged nothing, and answered `/healthz` with 200.

**Cause.** The thread that reads etcd's output logged before it reported the exit, and the failed write ended it.

**Fix.** That of [the heartbeats](log-failure-ends-heartbeats.md).

**Test.** `tests/server/test_side_failures.py`: `test_nodes_with_unwritable_logs_survive_a_peer_restart_and_an_etcd_crash`.
