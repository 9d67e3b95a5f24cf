# A stored copy in an extra state replaces the blend

**Found by** an independent tester (a model) of the last client fixes, on a one-node cluster. **Open.** Release 0.3.0 has it, and 1bf1886 does not.

**Symptom.** If `set_extra_state` writes a copy that `get_extra_state` does not refresh into a parameter, or allocates a buffer again, that tensor does not have the blend after `sync()`. There is no error.

**Cause.** Since the [fix for derived buffers](sync-resets-derived-buffer.md), whatever `set_extra_state` writes stays. The adapter cannot tell a derived value from an outdated one.

**Why that fix stays.** Such a layer loses those values in a plain `load_state_dict` too, while the earlier bug broke layers that work there and in 0.3.0.

**Test.** `test_stored_copy_in_an_extra_state_does_not_replace_the_blend` is expected to fail.
