# The completion of an erasure deletes a later copy

**Found by** an independent tester (a model) who read the fixes of erasures.

**Symptom.** A client was erased under a fast clock, readmitted and given a model with `--like`. The next suspension erased that model.

**Cause.** `complete_erasures` examined every erased client at each change of the phase, and ordered the copy and the erasure by two clocks.

**Fix.** It examines an erasure once, and none from level 2: `erasure_floor_version` marks it as complete. A client whose last credential change is the erasure needs no times either. They decide only for one that was readmitted before `finalize`, where release 0.5.0 has recorded nothing else.

An independent tester (a model) of the core read that this remaining case still let `finalize` erase a later copy, and it did. Such a copy is now dated after its client's erasure, whatever the node's clock.
A copy that a node of 0.5.0 has dated is still judged by the two clocks.

**Tests.** `test_erasure_by_a_fast_clock_spares_a_later_copy`, `test_finalization_spares_a_copy_that_a_slow_clock_has_dated_before_the_erasure`.
