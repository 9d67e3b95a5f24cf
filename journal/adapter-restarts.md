# Restoring a module

At a restart each tensor has two candidates: the module's value and that of the last sync. Up to 0.3.0 the adapter decided for two groups of tensors, by one digest each.
Any checkpoint that covered part of a group lost the whole group.

Now a hook on each layer records a digest of each of its tensors at `state_dict()`, with the client's sequence. A tensor whose digest was recorded since the model's
upload is kept, and any other gets the last sync's value. A local parameter that has neither is an error.

A hook that recorded the whole module from every layer would take quadratic time. The log is synced in the background, since programs call `state_dict()` in every step for a
moving average.

`StagedFile` ties the local tensors, own rows and JAX's counters to an upload: each is written under the sequence before the request, and renamed once a model
shows that sequence.

## Checkpoints that no `state_dict()` has read

Their values cannot be told from those of a new module, which must be replaced without a question. At first I rejected two signals on paper:

| Signal | Why not |
|---|---|
| Correlation with the last sync's values | Pretrained and seeded modules correlate too, and small tensors do by chance |
| The tensors' version counters, compared with those of the first start | `.data.copy_` does not raise them, and any change of the program's initialization does. Older checkpoints, which must be replaced, would need an unbounded log |

Both objections to the first have an answer. A pretrained or seeded module has the same values at each start, so the constructor records their digests. Chance has an exact
bound: the correlation of n independently drawn values with any others has the variance 1 / (n - 1). So parameters that no start and no checkpoint has had, and whose
correlation exceeds both 0.5 and four standard deviations, in one layer or in all, now raise `ConfigurationError`. The adapter cannot tell whether they are older or newer, so it
asks. The digests of older checkpoints stay in a file of about 4 MB.

What it costs: a needless question for an initialization that is both random and structured, such as the identity plus noise, and for a checkpoint whose record has left that
file. `keep_module=False` answers it for good. What it misses: a model of fewer than about 18 parameters, the first start with this release, and a module that another adapter has
had in the same process, which is how one module serves several clients.
