# A sync emptied extra states that `copy.deepcopy` accepts

**Found by** an independent tester (a model) of the last client fixes, on a one-node cluster. 1bf1886 kept these states, and release 0.3.0 emptied them.

**Symptom.** A layer that refills its state in place lost it at each sync, without an error, if the state was a dictionary with `__getattr__ = dict.get`, or had its own `__deepcopy__` but no pickle.

**Cause.** The [fix for states with locks](sync-empties-uncopyable-extra-state.md) shared them with the protective copy. It looked up `__del__` on the instance, and took a failed pickle for a failed copy.

**Fix.** `__del__` is looked up on the type, and an object with `__deepcopy__` needs no pickle.

**Cost.** Such an object without a pickle again makes the whole state compare by its `repr`, as in 1bf1886.

**Test.** `test_sync_keeps_a_refilled_state_without_a_safe_copy`.

**Open.** A refilled state whose `__deepcopy__` raises, or whose type has `__del__`, is emptied as in 0.3.0 (`test_sync_keeps_a_refilled_state_without_a_safe_copy`). 1bf1886 kept the second.
I did not undo that: the finalizer of a copy would run at every sync, also for layers that refill nothing and work in 0.3.0.

The [adapter's contract](../adapter-contract.md) has replaced this fix.
