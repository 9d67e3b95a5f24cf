# Not reproduced: a `--like` copy lacks an input without a cause

**Found by** an independent tester (a model) who recorded an upgrade, once, as a lead.

**Evidence.** That recorder's rule is from release 0.5.0, and knows only erased, revoked, repartitioned and expired inputs. `--like` now also [leaves out an input that a rollback has discarded](like-copies-a-discarded-upload.md). Another tester traced two reports of the same rule to that. The first history was not traced.

**Test.** `test_rollbacks_agree_with_the_reference_model` now requires a partition change or a discard for each input that such a copy lacks.
