# An unreachable replacement displaced a healthy machine forever

**Found by** an independent tester (a model) of resizes.

**Symptom.** The new machine's firewall rejected inbound connections. It took over, was suspended after 10 s, and took over again. The node was ready in 6 of 290 samples.

**Cause.** `Peers` kept a link to the standby, but exposed no status of it. The planner trusted its record, which needs only outbound connections.

**Fix.** `Peers.get_inactive_statuses` exposes it, also on the machine that it replaces. A take-over needs that status with a voting member and a complete copy, since its disk can be lost after its record. Every new machine, also an added one, founds the
next log only once a quorum has connected to it.

**Rejected.** Requiring each added machine to be reachable at the conversion. One that has run and then died would block the resize.

**Wrong guess.** The first version reported the closed port at once, and so also while the only other node restarted. It now needs 40 heartbeat intervals with a working log.

**Tests.** `tests/cluster/test_standbys.py`.
