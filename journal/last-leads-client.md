# The last leads on the client library

| Lead | Verdict |
|---|---|
| A sync may lose an extra state that cannot be deep-copied | [Shown and fixed](bugs/sync-empties-uncopyable-extra-state.md) |
| After `keep_module=True` and a sync without a batch, a restart replaces statistics from later unrecorded forward passes | Reproduced, and refuted as a fault: the manual says that a tensor which no checkpoint has saved is replaced, and the saved values survive |

The second ran on a one-node cluster, with the same results with and without `keep_module=True`. The sync's mean variance was 6.384.
I also tried a rule that accepts a counter which has risen from the first start's.

| The module at the restart | Before the constructor | After it | With that rule |
|---|---|---|---|
| A checkpoint after a further batch | 5.788 | 5.788 | 5.788 |
| A checkpoint of the sync, then a forward pass | 5.788 | 6.384, the checkpoint's | 5.788 |
| Pretrained, with a checkpoint of the head, then a forward pass | 7.133 | 6.384 | 7.133, which loses the blend |

The last two rows have the same counters, so that rule brings back [an earlier bug](bugs/pretrained-statistics-replace-recalibrated.md).
