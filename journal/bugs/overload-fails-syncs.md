# An overloaded node declined health checks

**Found by** an independent tester (a model) who tested the HTTP interface.

**Symptom.** With three TLS nodes on one core at twice their capacity, 22 of 51 and 40 of 61 health checks got the alert `user_canceled`. A supervisor
would restart those nodes, and a load balancer would drop them. Scrapes and admin commands were declined too.

**Cause.** A node declines before the handshake, which is the cost that it wants to save. The path is then unknown.

**Fix.** The ClientHello tells the callers apart. The client library offers the ALPN name `fedkin-backoff`, and `AdminClient` does not. Before an I/O thread
declines, it peeks at the ClientHello, and exempts up to 50 a second that lack the name. So a crowd of other clients is still shed, but it shares the exemption with the health checks.
That includes clients of 0.3.0. This case is open: `test_health_check_is_not_declined_in_a_crowd_of_other_http_clients` is expected to fail.

| Alternative | Why not |
|---|---|
| A port for health checks | Every probe, scrape and firewall rule would have to change, and the default port would stay broken |
| Exempt by source address | Behind a load balancer, and on one machine, all callers have the same one |
| Never decline an unmarked client | A fleet of them would bring back the collapse in [admission.md](../admission.md#the-queue-before-admission), and its accept queue would delay the checks beyond their timeouts |

**Result.** One run at twice the capacity of 267 syncs/s: 0 of 52 checks and 0 of 27,006 syncs failed.

**Cost.** One more system call for each declined handshake, and up to 50 handshakes a second on each I/O thread. Not measured.

**Tests.** `test_health_check_succeeds_while_a_node_sheds_uploads` failed before. `tests/http/test_overload.py` also covers the administrator and the bound.

## Syncs that time out at four times the capacity

This part has no fix in the node. Four times the capacity for 50 s is 200 s of work, and a client gives up after 150 s. All would succeed only if the last sync, which
arrives at 50 s, ended at 200 s: in strict order of arrival, with no CPU time for any refusal. For a longer or higher overload no schedule exists, whatever the finite timeout.
Such a sync ends in an error, and its client keeps its last model. This is open: `test_sync_outlasts_a_long_overload` is expected to fail.

With only two cores for the three load generators, many syncs at four times the capacity failed within 100 s, before and after this change. In the earlier release's run the generators used
nearly all of those cores. The tester, with more cores, saw no such early failure. One run each, on a busy machine:

| | Health checks that failed | Syncs that failed | Within 100 s |
|---|---|---|---|
| Before (9cf71ff) | 41 of 72 | 13,131 of 38,491 | 13,066 |
| After | 0 of 58 | 17,745 of 37,774 | 17,738 |

On eight cores of the same busy machine, one run each. The first two offer four times the measured capacity, and the others a fixed rate.

| Code | Generators | Capacity/s | Offered/s | Syncs that failed | Within 100 s | Health checks that failed |
|---|---|---|---|---|---|---|
| Before the [limit on provisional bodies](refused-bodies-crowd-out-reads.md) | 3 | 240 | 960 | 21,355 of 47,807 | 20,647 | 0 of 59 |
| After it | 3 | 137 | 550 | 148 of 27,519 | 0 | 0 of 55 |
| After it | 6 | 148 | 960 | 19,156 of 47,805 | 0 | 0 of 59 |
| 9cf71ff | 6 | 178 | 960 | 9,745 of 47,975 | 0 | 64 of 75 |

The limit does not explain the second row, since the library sends `Expect`. The lower rate does. In the first row each generator used a whole core, and with twice as many generators the same rate gave no early failure.
So the early failures very likely come from clients without CPU time, which see no answer for `timeout_s`.

Unexplained: at the same rate, 9cf71ff completed more syncs. The measured capacity varied from 133 to 240 among runs, and other commits lie between the first row and the second, so these runs cannot tell noise from a slower node.
