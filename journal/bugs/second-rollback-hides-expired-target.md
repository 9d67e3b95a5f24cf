# A second rollback hid that its target had expired

**Found by** an independent tester (a model) of the late changes. Release 0.5.0 has it too.

**Symptom.** After a rollback with `--allow-expired`, one to another expired point without that option reported "Every client is already rolled back". The clients had the initial parameters.

**Cause.** The plan listed expired inputs only for the clients that need a new version. A second copy would equal the first, so these needed none.

**Fix.** The plan lists every selected client whose model at the point has an expired input or lineage. With `--allow-expired` they still get no second copy.

**Cost.** The repetition of a finished rollback is refused without `--allow-expired` once its point has expired.

**Test.** The end of `test_late_first_sequence_does_not_hide_an_expired_model`.

**Another trigger,** found by its author's reading, and again by an independent tester (a model) of the core. After an exact rollback, one with `--allow-expired` to an earlier point kept that later model once both lineages had expired, and gave the same report.
The version of an expired source is only an upper bound, which both points shared. The model now counts as current only if all its inputs precede the point, so the repetition of the first rollback still changes nothing.
The test is `test_exact_rollback_does_not_pass_for_one_to_an_earlier_expired_point`.
