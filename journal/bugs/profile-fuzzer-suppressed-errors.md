# The profile fuzzer hid errors of the weighting rules

**Found by** an independent reviewer (a model): the target suppressed `ValueError`, `IndexError` and `ArithmeticError` in the selection too.

**Symptom.** Without the suppression, and with `fedamp` added, 1,953 of 3,000 mutated profiles were stored and then raised or warned in a selection, also in
other clients' selections. 1,236 had `fedaghn` state of a wrong size, and the rest a sketch with NaN or infinite distances.

**Cause.** `upgrade_profile` checked only what the kernels need for their bounds. Nodes write no such profile, but an import can bring one.

**Fix.** It rejects a sketch with NaN or a magnitude above 2^51. Every release has saturated sketches at 10^15. It reads only each element's high byte,
since NumPy would release the GIL on the event loop. State of a wrong size was fixed with the `fedaghn` rule's new state, and an import rejects it.
My first version rejected profiles of earlier releases too, so an old entry would have replayed differently and a stored one stopped the node; a review
caught that. Those now open with a saturated sketch. Other floats are not validated: a stored profile that a new check rejects would stop every node, and no extreme value in them makes a rule raise.

**Tests.** The `profile` target of `tests/fuzz/targets.py`, `test_old_profile_with_an_invalid_sketch_is_applied_and_is_no_neighbor` and `test_profile_with_an_extreme_float_in_any_field_is_rejected_or_usable`.
