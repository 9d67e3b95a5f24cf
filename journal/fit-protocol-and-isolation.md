# `fit`: one protocol, no trace, and the choice with new rows

## One exactly-once protocol

`fit` sent its upload without a key, and took the upload of any incomplete call for its own. Now the upload has the caller's key, and `fit.bin` stores that key and a digest of the call's start.
The uploader's record says whether the key is applied.

| The incomplete call's upload is applied, and the next call has | Result |
|---|---|
| The same key or likewise none, and the same start or none | It validates, without a pass |
| The same key and another start | `KeyConflictError`, as from `sync` |
| Another key, or none and another start | A new pass. The earlier key counts as complete, and its local tensors carry over |
| Anything, on a file of 0.5.0 | It validates, since that file has no arguments |

`TorchAdapter` has no argument `parameters`. Comparing its module with the cloud model was the first idea, but a mask that the program sets between two attempts would then be a conflict, and a trained local head would be missed.
It compares digests of the parameters with those at its last load or upload.

Generating a key for every call would have left one path, but would push the program's keys out of the last 64. So a call without a key still finds its upload by sequence and digest.

`base_version` rises as the last step before the final write. Reading with `is_returned=False` was not enough: the sync inside `fit` returns a model too, and most failures come after it.

**Cost.** One more write of the state, and one more model in the write before the upload. Keys of `fit` and `sync` now share one namespace and one window of 64.

## Modes

Modes change only through `train(mode)`, parents first. Layers whose `train` or `eval` is not a known library's are put in training mode for the whole of the constructor, `sync`, `fit` and `load_private_model`, and get the
program's modes back around callbacks and at the end. `sync` had the same fault for a module in evaluation mode.

That alone leaves rounding errors: `(w + d) - d` is not `w`, and a diverged candidate has a huge `d`. So frozen tensors are restored from a copy before each load. A copy of every backbone would double a client's memory, so beyond 1 GiB only
layers with their own mode code are copied, and the others are verified by digest. Non-persistent buffers are restored unless their shape changes, as a rotary cache's does together with a plain attribute.

The random generators are not reset: they are shared between threads, and a reset would repeat another thread's differential-privacy noise.

## Optimizers

PyTorch runs its global step hook only for classes whose `Optimizer.__init__` has run, and never for schedulers.

| Option | Problem |
|---|---|
| Walk the stack in the hook | It finds no scheduler, and a wrapper has counted its step by then |
| `gc.get_objects()` | The list refers to tuples that other threads are still building, which CPython does not allow |
| `gc.get_referrers` on the classes, then on what was found (chosen) | Several scans of the heap per call. It misses objects behind `gc.freeze()`; the hook still finds plain optimizers there |

State is restored in place, container by container. `load_state_dict` replaces `param_groups` and casts dtypes. Both global hooks are registered at the import, since PyTorch iterates over them without a lock.

**Cost.** The search takes 0.17 to 0.21 s of CPU with one optimizer and one scheduler, in a process that has only imported PyTorch, on a busy machine. It runs twice per call of `TorchAdapter.fit`, and never in `sync`.

## The choice with new rows

One scored call used to hand the choice to the trackers and stop the search. Now the search always runs, and its result is the default.

| Attempt | Result |
|---|---|
| Score the trackers only against the default | Gains that were earned against a bad blend counted against a later, good default: 0.158 instead of at most 0.075 in `test_first_arrivals_keep_the_models_that_they_bring` |
| Two sets of scores, and a tracker needs z > 1 against a private default | Four rows sufficed for a worse tracker (0.82 against 0.25), and with many rows a stale default stayed (1.175 times the best baseline) |
| Two sets; z > 2 below 50 scored rows, and z >= -1 above (chosen) | All tests pass |

On 101 generated fleets with new rows and at most 40 clients (numbers 20000 to 20014, the same server rule), the error is within 0.5% of the earlier choice's in 88, at best 7% lower and at worst 6% higher.
For `unique_labels` 71008, which showed the missing fine-tuning, it falls from 0.151 to 0.103.

If the chosen model's loss on all rows is not finite, the stored models, the client's own upload and its last result compete by that loss. Rows that give every model such a loss change nothing.

**Cost.** With new rows, the passes of the search are added to the trackers' 8: at most 48 per call on average, and 8 in the long run. Every call computes one more loss.

**Open.** With few clients the blend has trained on the validation rows. Holding rows out of the upload would break the promise that `fit` uploads what `sync` would. `test_blend_that_has_overfitted_the_rows_is_not_preferred` shows it.
