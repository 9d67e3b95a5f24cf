# Objects from `get_extra_state()` restarted with the program's values

**Found by** an independent tester (a model) of the clients, as a lead.

**Symptom.** A threshold that a layer had learned was 0 again after a restart, without an error.

**Cause.** The adapter kept only the tensors of a `state_dict`.

**Fix.** An extra state has a digest, and follows the rules of a buffer. One that never changes is the program's constant, and is neither saved nor compared. One that has changed is saved with each
sync, as its own `torch.save` bytes, and loaded with `weights_only`. A checkpoint's newer one is kept. The constructor raises for one that cannot be loaded, and for one of unknown age.

| Rejected | Why |
|---|---|
| Loading any pickle | The state directory would become executable |
| Refusing at the sync | It would stop programs that restore the object themselves |
| Saving constants too | A saved setting would replace the program's new one, [as buffers did](constant-buffer-overwritten.md) |
| The digest of `torch.save` | The order of a set differs between processes |

**Cost.** Each sync and `state_dict()` call pickles each extra state once more. A state that changes and also starts at random needs `keep_module=False`. An object that cannot be pickled is compared by its `repr`,
so a change that this does not show is missed. `local-tensors.pt` has version 3.

**Test.** `tests/client/test_torch_extra_state.py`.
