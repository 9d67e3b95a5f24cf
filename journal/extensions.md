# Extending a federation's model

A catalog that outgrew its capacity, or a model with one more head, needed a new federation: new tokens for every store, and no history or neighbors.
Stores upgrade over weeks, so two shapes must be served at once.

## What a version is

A version must name one digest forever. So **a version has the shape of the upload that produced it**, whichever shape asks. A client that changes
its shape converts its model locally, and its next upload produces its first version of the new shape. Version 0 has the shape of the client's enrollment.

An input is converted to the model's shape before the blend: cut, or completed with the initial values of the new part. The weighted sum is then
the one that it always was, and a reader of the lineage needs only the list of shapes. Earlier lineages reproduce because nothing stored changes.

The alternative, one version in every shape, needs a digest for each pair of version and shape, and each later extension would add digests to past versions.

## Where a conversion runs

A stored upload is cut into slices by its size, so slice 3 of one shape is not slice 3 of another. Only the last option was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Append the new part as a section with slices of its own | Changes the erasure code, the fragments' digests and every repair path. A row that is added to an `int8` tensor changes its last block |
| Interleave the parts, so that each slice grows in proportion | The padding to a common multiple of the grids is 161 KB |
| Convert at ingress, and rewrite the stored uploads | A bulk job that can fail halfway. It changes upload digests and the offsets of the `int8` dither, so earlier lineages no longer reproduce |
| Store a copy for each shape | Twice the disk, and the same job |
| The holders blend each shape apart, and the coordinator adds the results | Fast at any node count, but it rounds twice, so the model is not the lineage's weighted sum bit for bit |
| The holders cache converted slices | Each needs slices of its peers, and twice the cache, for an estimated 2 to 3 times less work |
| **The holders blend a model whose inputs all have its shape. The coordinator converts and blends the others** | The cost below, while shapes are mixed |

So storage, the erasure code, stand-ins and caches know only that an upload has a size of its own.

## Cost

`python -m experiments.lifecycle.mixed_shapes NODE_COUNT`: 200,000 parameters in `int8`, 33 inputs to a model, 4 client threads, all on 3 shared cores.
Each cell has the nodes' CPU time for a sync, and the median latency.

| Nodes | Before the extension | Half of the clients have changed | All have changed |
|---|---|---|---|
| 5 | 14.7 ms, 48 ms | 15.0 ms, 53 ms | 15.2 ms, 56 ms |
| 9 | 25.9 ms, 67 ms | 55.2 ms, 116 ms | 25.4 ms, 73 ms |

On 9 nodes a mixed blend doubles the cost, since the coordinator fetches whole inputs and keeps none. It ends with the last neighbor's change.

## Quality

`python -m experiments.lifecycle.extension_quality`: 3 groups of 12 linear models get 100 more features. The error is relative, and the weight on other groups stays 0.00.

| Clients of the new shape | Their error | Alone | The others' error | Alone |
|---|---|---|---|---|
| 0 | | | 0.247 | 0.578 |
| 3 | 0.234 | 0.338 | 0.247 | 0.568 |
| 18 | 0.027 | 0.334 | 0.254 | 0.569 |
| 36 | 0.010 | 0.317 | | |

Earlier uploads pull the new part toward its initial values, so the first client of a group gains little. It is still better off than alone, and the others lose nothing.

## Under faults

`python -m faults run DIRECTORY --no-isolate --only kill --only pause --only wipe --extension-count N`, under the default rule, without disk or network faults.

| Nodes | Encoding | `--extension-count` | Faults | Syncs | Violations | Late syncs |
|---|---|---|---|---|---|---|
| 5 | `int8` | 6 | 12 | 1,729 | 0 | 0 |
| 7 | `float32` | 4 | 18 | 851 | 0 | 0 |

With those faults, in `int8`:

| Run | Faults | Syncs | Violations | Late syncs |
|---|---|---|---|---|
| The long suite's `extension`, beside tests and training on its 3 cores | 83 | 24,827 | 86, all `healthy_nodes` | 96 |
| The same seed, without those | 83 | 19,656 | 0 | 10, all in faults without a quorum |
| 9 nodes, `--only slice`, an extension every 30 s | 14 | 1,103 | 0 | 0 |

The first run's violations are retryable errors from healthy nodes, in three intervals of under 30 s. None is a wrong answer. The first came while the leader and another node were paused, and no quorum answered for 2.5 s.
Lack of CPU is the likely cause, but only the second run supports that.

## A restore from before an extension

The first design let a restore drop later extensions without a word. Every updated client was then refused, with the advice to empty its state directory. And `resume`,
which enrolls later clients again, gave their version 0 the shape of that moment: one version had two digests.

| Option | Result |
|---|---|
| **`--replace` takes the shapes of the federation that it replaces** | No client notices. Other restores have no source for the initial values, so the archive's chain and the saved state count the extensions, and `restore` reports the missing ones |
| Refuse `resume` until they are repeated | It would block a recovery for want of a file |
| Keep the order of enrollments, so that version 0 keeps its shape | Neither the chain nor the saved state has that order. It needs a field in every credential, for one version that the restored federation never serves as current |
| **Version 0 of a client that the backup lacks is expired, in an extended federation** | Like its other lost versions. While a lost extension is not repeated, version 0 still has the backup's shape |

## Smaller decisions

- **The shape of an upload is one byte of its attempt id,** valid from the log position of the first extension. No row, column or history page changes.
- **A blend request names the shape.** Inferring it from the size was wrong: two shapes can have slices of equal size, and a holder that had not applied the extension would blend the wrong tensors.
- **A node passes a read barrier before it calls an upload invalid or too large.** It may have missed the extension, and a client does not repeat a 4xx. Without a quorum the answer is 503.
- **The sketch of a later shape adds the new part's projection** to that of the earlier part. An unchanged new part adds zero, so distances between shapes keep their meaning and the neighbors stay.
- **The outlier check covers the first shape that has running statistics.** When it covered only the federation's first shape, one client of 8 with a variance of 1e8 in an added layer raised
  its neighbors' from 2 to 1.1e7. A profile's 128 levels have no room for the layers of a further shape.
- **A client identifies a shape by its digest,** since an index can mean another shape after a restore.
- **An extension raises the settings' generation,** which is the precondition that makes a repeat harmless.
