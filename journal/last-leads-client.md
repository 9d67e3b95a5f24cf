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

## The retry of an erased upload

The cluster answers with the receipt and the initial model. (I assumed `expired`, and my first fix, on that path, changed nothing.) The client took that model for a lagging node's, and after `timeout_s`
raised the retryable `ModelPendingError` for a model that would never come. A linearizable model without a lineage now ends the call with `ExpiredError`.

| Option | Verdict |
|---|---|
| Upload again | Undoes the erasure unasked, and applies a key twice |
| Return the receipt with the initial model | An adapter would silently load it over the trained module |
| `ExpiredError` | Chosen. A call without a key gets it once, since unchanged parameters could otherwise never be uploaded |

## Values set before a repeated `fit`

A call that completes an earlier one, or repeats its key, loaded the whole saved state. That reverted buffers, masks and extra states, in all four ways that the test repeats a call.
Keeping the module's values instead is wrong too: an error restores those from before the pass, so counters would miss an applied upload.
The adapter now keeps digests from the end of the last call that uploaded, or from its constructor. A value that differs is the program's, and any other comes from the saved state.
A value that both the pass and the program changed is the program's as a whole. Setting a buffer to the value that it already has cannot be seen.
