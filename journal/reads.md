# Reads and retries

This entry describes the design up to release 0.2.0 (2098167). [grid.md](grid.md) says what replaced which part, and why.

## Problem

In release 0.1.0 every read was a blend, often of uploads that had left the cache. A storm of reads stalled syncs for
20 s, and a read that could not get its inputs in time replaced a complete model with one that lacked neighbors.

## What a read costs now, cheapest first

1. Nothing, if the client has the version (`If-None-Match`). The client library keeps its model in the state directory.
2. A copy, if the node that blended the model still has it. The record names that node. The cache is a sixteenth of
   `cache_bytes`, in memory: the response's buffer is kept as it is, whereas a file would add a model size of writes to every
   sync, and would have to be purged by an erasure.
3. A blend from the lineage, by one owner node for each model, in two slots for each node.

New versions have their own queue, because they complete syncs. A read never creates a version for an upload that has one.

## One path for a blend

0.1.0 blended inside the upload's round trip, and had a second path for an uncommitted upload whose blend had failed, with
attached slices and three passes that dropped neighbors. Now a failed blend just commits the upload without a model,
and the model is built as for a plain upload. That costs one more ledger entry in a rare case, and removed the second path.

The request to store and the request to blend are two frames in one write. With one frame, a node that loads an input
would look late to the durability rule, and its parts would be sent to other nodes for nothing.
