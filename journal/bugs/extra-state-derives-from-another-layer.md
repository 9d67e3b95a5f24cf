# A value that `set_extra_state` derives from another layer stayed outdated

**Found by** the maintainers, as a known issue of 0.5.0.

**Symptom.** A layer without parameters computed a scale from its sibling's weight. After a sync the scale was that of the old weight, without an error.

**Cause.** The probe skipped layers without parameters, and changed only the probed layer's own.

**Fix.** The probe changes every parameter that its deep copy has reached. A `TorchFunctionMode` notices any read of the original module's parameters, as through a closure. The constructor then asks for `after_load`.

**Test.** `test_set_extra_state_that_derives_from_another_layer_is_refused`.

**Rejected.** Changing the real module's parameters for the probe: another thread may be using them.

**Failed attempt.** Inspecting the method's closure and globals. As an independent tester (a model) of this fix showed, that missed weak references and helpers, and on Python 3.11 took the attribute `self.norm` for an unrelated global `norm`.
