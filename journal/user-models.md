# Users' own models

## Problem

The adapters were tested on small dense modules. Real ones have frozen backbones, personal heads, wrappers, other memory
layouts and optimizers that rewrite gradients. A `channels_last` module gave scrambled initial parameters without an
error, since `safetensors.numpy.save_file` writes an array's memory and ignores its strides.

## Decisions

| Case | Chosen | Rejected |
|---|---|---|
| Strides | Exports are contiguous, and the docs use `fedkin.save_parameters`, which packs like an upload | Detecting it at `federation create`: a scrambled file is a valid file. `np.ascontiguousarray` turns a scalar into a vector |
| Local tensors | The federation's tensors are exchanged, and all others stay local | A second list on each client, which could disagree with the federation. The price: a layer that was added by mistake now trains locally instead of raising |
| `exclude` | A pattern without a match raises, and tied tensors are excluded under all their names | Ignoring it: a typo would upload a private head |
| Frozen tensors | Not exported. With LoRA on MiniLM that is 74,498 of 22.8 million parameters, where the whole model exceeds the 64 MiB limit | A digest of the backbone in the federation: it would refuse the same backbone in another dtype |
| Wrappers | Removed by walking the module tree, at any depth | Stripping prefixes: `torch.compile` is often applied to a submodule, and users name their own attributes `module` |
| Opacus | It overwrites `grad`, so the proximal term had no effect. A step hook adds the term's gradient after clipping and noise | Adding it to `grad_sample`: clipping would shrink it and take norm from the data |
| Sparse embeddings | The term covers only rows that differ from the cloud model, which gives the same value and gradient | Leaving them out, which silently drops the term |
| Order | `sync` returns the order of its argument | Storing an order in the federation: a safetensors file has already lost it. So `get_model` stays sorted |

The Opacus hook is global, because the adapter never sees the optimizer. It is registered only once a parameter with
`grad_sample` appears. It takes the gradient from a backward pass, not from the call that computed the loss, so that a
call for logging and a scaled loss both give the right step.

## Fork

A child that was forked during a `sync` waited for an `asyncio.Lock` that a task of the parent's loop held. The lock now
belongs to a loop. The child also shared the descriptor of the file lock, and so kept the state directory locked against
itself after the parent's death. A fork handler closes it without unlocking.
