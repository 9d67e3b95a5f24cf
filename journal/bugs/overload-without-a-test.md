# Bugs of overload that only a load test had shown

**Found by** the benchmarks and the release checks of 0.5.0. Each now has a deterministic test, or is a matter of speed.

## Open

| Symptom | Why it is open | Expected failure |
|---|---|---|
| A crowd of other HTTP clients uses up the 50 exempt handshakes a second, and health checks are declined | Their handshakes are equal, and behind a TCP load balancer so are their addresses. A default `monitoring_port` needs a fifth port for each node, and helps only checks that are pointed at it | `test_health_check_succeeds_by_default_after_other_clients_have_used_the_exempt_handshakes` |
| Behind one load balancer address, a node that freezes after a body of 800 KB costs 54 s | Buffers hide whether the body has arrived, and other nodes answer the probes. A shorter timeout would send the body twice on every slow link. The client would have to learn which node has its request, and whether that one is silent. Not tried | `test_upload_behind_one_load_balancer_leaves_a_node_that_freezes_after_its_body` |

## Speed or sizing

| Symptom | Evidence |
|---|---|
| A lost slice delays models | [Every call ended with its model](lost-slice-leaves-clients-waiting.md#why-calls-raised) once the generator had CPU time |
| On starved cores a refusal took 7.5 s | The deadline is a timer of 4 s, which `tests/server/test_deadlines.py` checks with a controlled clock. A process without CPU time starts it late and runs it late. [The same seed on idle cores](late-answers-in-the-release-suite.md) had at most 3.8 s. I did not run it again |
| A call can last 60 times `timeout_s`, and the goodput falls to 62% | The bound is documented, and a call reaches it only by waiting for the times that nodes have assigned. Handshakes of refused clients take CPU time, and the backlog still drains |
| Uploads pause at `max_storage_bytes` | The refusals are true and name the limit. The 12 s let a collection free space first, which needs no second versions. An interrupted release starts again, and `test_federation_at_its_storage_limit_accepts_a_sync_after_the_retention` shows its end |
| etcd can use 4.6 GB, and a restore has all clients in one transaction | Both are bounded, by 7,000 entries and by 9 KB for each client, and the sizing table has the first. Both figures are computed |
