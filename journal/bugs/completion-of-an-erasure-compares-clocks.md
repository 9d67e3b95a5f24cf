# The completion of an erasure deletes a later copy

**Found by** an independent tester (a model) who read the fixes of erasures.

**Symptom.** A client was erased under a fast clock, readmitted and given a model with `--like`. The next suspension erased that model.

**Cause.** `complete_erasures` examined every erased client at each change of the phase, and ordered the copy and the erasure by two clocks.

**Fix.** It examines an erasure once, and none from level 2: `erasure_floor_version` marks it as complete. A client whose last credential change is the erasure needs no times either. They decide only for one that was readmitted before `finalize`, where release 0.5.0 has recorded nothing else.

**Test.** `test_erasure_by_a_fast_clock_spares_a_later_copy`.
