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

Both objections to the first have an answer. Chance has an exact bound: the correlation of n independently drawn values with any others has the variance 1 / (n - 1). And a
pretrained or seeded module is no closer to the last sync than to the program's first start, of which the adapter keeps 256 values for each tensor. So the constructor raises
`ConfigurationError` for parameters that no checkpoint has had, if in one layer or in all their correlation exceeds both 0.5 and four standard deviations, and 70% of their changed values are
closer to the last sync. It cannot tell whether they are older or newer, so it asks. The digests of older checkpoints stay in a file of about 4 MB.

My first version recorded exact digests of each start instead of a sample. I knew that an initialization which is both random and structured would get a needless question, and
took that for rare. An independent tester (a model) showed it for pretrained word vectors with two random rows, at every restart.

What it costs: a question for a checkpoint whose record has left that file. What it misses: a model of fewer than about 18 parameters, the first start with this release, the first
rounds of a seeded model that does not start with the federation's initial parameters, and a module that another client's adapter has had in the same process, which is how one module serves several clients.
