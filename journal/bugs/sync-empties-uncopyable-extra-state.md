# A sync emptied an extra state that contains a lock

**Found by** an independent tester (a model) of the client library's fixes, as a lead. Release 0.3.0 copied no state.

**Symptom.** A layer that refills its state in place lost it at each sync, without an error, if the state also contained a lock or a non-leaf tensor.

**Cause.** `copy.deepcopy` failed, so the [protective copy](sync-empties-extra-state.md) was the state itself.

**Fix.** The copy shares the members that cannot be copied, as it shares the module's tensors, and the test for a modification skips all shared members. It also shares objects with `__del__`, whose copy could close a shared file.
The content of a shared member is not protected, nor is a state whose own `__deepcopy__` raises: nothing can restore an object that has no safe copy.

**Cost.** A load with a state of 100,000 tuples took 1.9 s of CPU instead of 0.9 (one run).

**Tests.** `test_sync_keeps_a_refilled_state_that_deepcopy_rejects`, and for the other side `test_sync_closes_no_file_of_an_extra_state`.
