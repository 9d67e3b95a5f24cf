# A readmission before `finalize` keeps an erased copy

**Found by** an independent tester (a model) who read the fixes of erasures.

**Symptom.** At level 1, a client from `--like` was erased and readmitted. It read its copied model, and after its upload `finalize` skipped it.

**Cause.** An error message said "Do not readmit it before", and nothing enforced that.

**Fix.** The rotation is refused until the erasure is complete. A node of release 0.5.0 still accepts it, so the upgrade step stays.

**Test.** `test_readmission_waits_for_the_completion_of_an_erasure`.
