# `TorchAdapter` replaces the trained module of a client that first connects after a rollback

**Found by** an independent tester (a model) of the client's fixes. Release 0.5.0 has it too. **Open.**

**Symptom.** With `keep_module=True`, the constructor loads the initial parameters over a module that was trained elsewhere. `Client.sync` keeps its parameters in that state.

**Cause.** The constructor loads any model that a rollback has assigned, and does not ask whether the client has ever had another.

**Not tried.** The client's status tells that since the fix for `Client`, but that fix lets a refused first training return from a new state directory. It was found too late for a tested change.

**Test.** `test_adapter_that_first_connects_after_a_rollback_keeps_its_module` is a strict xfail.
