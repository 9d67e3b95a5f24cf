# Leads on the storage and the holders

From independent testers (models) who read the storage, the holders and the maintenance tasks.

| Lead | Result |
|---|---|
| The audit counts a node that does not answer as lacking its fragment | True, and the safe side: the audit fails unless it has read the bytes. A second tester could not repeat the false alarm with 32 MiB models on seven nodes |
| A very fast scrub loads the whole store | [Fixed](fast-scrub-loads-whole-store.md) |
| A shortage of descriptors in a read stops the node | [Fixed](descriptor-shortage-stops-node.md) |
| A restart prefers a larger corrupt record to its repair | [Fixed](repair-of-larger-fragment-is-discarded.md) |
| One unreadable segment stops all compaction | [Fixed](unreadable-segment-stops-compaction.md) |
| Writes to a deleted segment are acknowledged | [Fixed](deleted-segment-acknowledges.md) |
| A lost upload that is readable again stays excluded | Fixed [on the nodes that lacked it](transient-read-error-deletes-uploads.md), and [on the others](recovered-upload-stays-excluded-on-coordinator.md) |
| A fragment that is dropped or deleted before its commit is missed | [Fixed](corrupt-fragment-before-commit-is-missed.md). A deleted file also raises the count of corrupt fragments, within a second |
| Pinned inputs keep a cluster full | [Fixed](pinned-inputs-keep-cluster-full.md) |
| Each federation maps all of `cache_bytes` | [Fixed](slice-cache-exhausts-address-space.md) |
| A lost upload of a client that an import lacks yet stops the node | No longer so, by reading: `exclude_uploads` skips an unknown client |
| No node stands in for a sole holder without etcd | [Fixed](holder-without-etcd-blocks-models.md) |
| A trickle of expiries delays the release of pinned inputs by 60 to 90 s | Seen twice, and left: each trickle lets syncs succeed, which release inputs too, and the release starts once none does |
| The event loop's errors are not JSON | [Fixed](plain-text-in-json-log.md) |
| No node stands in for three holders whose links drop large packets | No longer so. On seven nodes with such a rule on the holders' peer ports for 45 s, all 21 syncs succeeded within 1.3 s, and the status called the three slow (one run) |
