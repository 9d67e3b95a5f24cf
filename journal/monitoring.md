# Monitoring several clusters, and health checks under overload

## One cluster hid the alerts of another

A move tells the operator to keep the old cluster. With both scraped, `max(fedkin_has_quorum) == 0` stayed false while the new one had no quorum.
`promtool test rules` showed the same for seven more alerts: a maximum, a minimum or a ratio over all series lets a healthy or busier cluster outweigh
a failing one. `absent()` also missed a cluster whose nodes were all down.

| Option | Result |
|---|---|
| A `cluster` label on every exported series | Changes each line that users parse, and `up` would still lack it |
| No aggregation: one alert for each node | A single cut-off node would page for "no quorum" |
| Join every rule with an info metric | Doubles each expression, and fails for nodes of 0.4.0, which the old cluster of a move runs |
| **Aggregate by `job` and `cluster`, which are target labels** | The usual convention, and it covers `up` |

That alone would depend on the scrape configuration. So nodes export `fedkin_node_info` with their `cluster_id`: `FedkinNoQuorum` joins it, and
`FedkinClustersShareLabels` reports two ids under one set of labels. A test refuses any aggregation that drops the two labels.

`bench burst` had the opposite mistake: behind a load balancer it took the counters of three nodes for those of one, and reported 17.2, 3.5 and 3.3 ms of CPU
for equal bursts. It now scrapes the addresses in the cluster's status, and prints no server figures if it reaches none.

## Health checks in a crowd of plain HTTP clients

An overloaded node declines TLS handshakes before it knows the path. The library identifies itself by ALPN, and others get an allowance of 50 a second.
A crowd of other HTTP clients uses that up, and the load balancer then removes a node that works.

The two ClientHellos are the same bytes, and behind a TCP load balancer they have the same source address, so no rule on that port can separate them. Exempting all
of them is the overload that declining prevents. `monitoring_port` has its own accept queue and thread, and only the routes without a token.
It is off by default, because a node has four consecutive ports and the fifth may be the next node's.
