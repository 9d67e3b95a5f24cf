# Leads of the cluster that are no bugs

| Lead | Evidence |
|---|---|
| After an upgrade from 0.4.0, the status says that the nodes can return until `finalize` | The text had changed before this check. It names "a release of the present level", and 0.4.0 has no level |
| Clones from the middle of a resize connect to the real cluster | They do. In a run from three to five nodes they copied its ledger, and then exited with `another machine has taken over`. The real nodes logged nothing and kept serving. The manual now excludes such clones |
| `cluster move`, `renew` and `archive set` skip the new machines of a running resize | They edit files without a quorum, and cannot tell a running resize from a cancelled one. New machines have new certificates, and a missing archive shows in the status. The manual states the order |
| A copy of the history needs hard links, and servers that share an archive need one user id | Both are requirements, which the manual now states |
| A repair can store a lineage twice, if the rows of one position span two blocks | By reading, it can, and no answer changes: lookups go by version, exports drop duplicates, and both callers of `iterate_models` collect by client |
| Two full disks of three block a replacement | That is more than a minority of failed nodes. The status names the cause, and [the manual](../../docs/resize.md#steps) the remedy |
