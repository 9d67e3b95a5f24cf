# An audit took a briefly unreachable node for one without fragments

**Found by** the long fault suite on nine nodes, in `int8` with seed 109, at `2b5d53a`.

**Symptom.** An episode skewed seven clocks, dropped the outbound packets of nodes 1, 3, 4 and 5, paused etcd on 3, filled the disk of 5, slowed that of 4, and rolled back 1. After the cluster had recovered,
the audit found 35 uploads readable but not durable. The five that the report shows had every holder but node 4, and upload ids from 25,812 to 36,396, so some were minutes old.
The later audits passed, also after a wipe of four nodes, and no upload was lost.

**Cause.** `_find_holders` reported all fragments of a node as missing if the verifying node lacked its heartbeat at that instant, or if one call failed. Most uploads have just enough holders with parity,
so one node less makes them not durable. That run's logs are gone, so that this was its cause is inferred:

- Both ids are multiples of 18, the number of shards. So one node verified both, which suggests one link rather than node 4's disk.
- The status tolerates a broken link for 3 s. In a repeat of the run at `1bf1886`, three links of two episodes returned up to 0.46 s after all nodes were `ready`, which is when an audit starts.
- The failure itself did not repeat. That repeat ended before the episode, and seven repetitions of the episode alone passed their audits.

**Fix.** The verifying node waits for a node that has been unreachable for less than 4 s, and repeats a failed call once. It still counts only fragments whose bytes it has compared.

**Rejected.** Repeating failed calls until a deadline. With read errors on one node, every page would take that long.

**Cost.** A page can wait 4 s just after a node's failure. A node whose reads hang delays each batch by one more timeout of 2 s.

**Tests.** `tests/server/test_verification.py`.
