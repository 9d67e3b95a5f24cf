# A node answered `/readyz` with 200 just after a pause

**Cause.** Missed heartbeats are counted in local ticks, so after a pause all of a node's inputs looked current, although the log might have been trimmed beyond it.

**Fix.** After a pause of 1.5 s the node is `joining` until it has committed a report, which it applies only after all earlier entries. Stale reads had that condition already.
`/servingz` is unchanged on purpose: it would make a stalled but current node refuse clients for a whole report interval, just when the cluster is overloaded.

**Test.** `test_paused_node_is_not_ready_until_it_has_committed_a_report`.
