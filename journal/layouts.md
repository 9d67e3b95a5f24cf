# Layouts, their conversion, and repair in bulk

## The problem

A fragment's symbols were derived from its size. After a resize from 5 to 9 nodes, an old full copy would have counted as present and been blended as another slice.
Nine and eleven nodes even have equal sizes with different parity. And an upload that is just durable on N nodes does not survive a minority of N + 2.

## Tags

Byte 0 of a key names the layout. A field in the record's header would have changed the segments and their index, and one key could not have two layouts.
Deletions are not recorded on disk, and a tag returns after 191 resizes, so the removal of a layout rewrites the segments that have it.
A node that lacks a fragment of a layout that it does not know answers with an error. Otherwise a lagging reader would conclude that the upload is lost.

## Which layout a record describes

An upload's `holder_mask` and `parity_count` decide which nodes must repair parity.

| Option | Verdict |
|---|---|
| Rewrite them at the switch | It touches every retained row, and the history is immutable |
| A second pair in each row | It ends at the next resize |
| Ids below the switch's are *converted* | My first design. A backfill commits low ids later |
| Attempts that began before the seal are converted | Chosen. The id already has that position |

Every node must have the *standard* parity of a converted upload, that of a round without failures. A node that lacks one counts as repairing.

## Conversion is repair

A node runs one copier for each configuration that has it. The disk is the only state, so a restart needs no recovery code, and the target's copier continues after the switch.
Before the switch each stream pauses, after a batch, for the median time of a sync. That gives 64 MB/s at 0.2 s and 8 MB/s at 2 s, by arithmetic; it was not measured.

Each target node decodes every upload itself, or has a peer do it. Decoding once and sending all fragments would move a third of the bytes from 9 to 15 nodes, but needs
progress that nodes agree on. It was not built.

## Repair

A fragment with parity is a third of a payload on 15 nodes, so a node that decodes for itself gets at most a third of its link's rate. Now a peer decodes, checks the digest
and returns only the fragment. Batches also mix federations: one request to each source and one synced write, where each federation had its own.

`benchmarks/recovery.py repair`: nine local nodes with TLS on four cores, from the wiped node's first answer until it is ready. One run each.

| Uploads | What matters | Before | After | The wiped node's CPU time |
|---|---|---|---|---|
| 3,000 of 206 KB | Peers decode | 1,418/s | 1,600/s, 143 MB/s | 2.17 s to 0.83 s |
| 4,000 of 20 to 45 KB, in 100 federations | Mixed batches | 426/s | 4,042/s, 60 MB/s | 8.14 s to 0.72 s |

The times include 0.5 s for which a node delays its readiness. In the first row all nodes together spend the same CPU time as before. Nothing was measured between machines.
