# A no-break space made a second product

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** The sales of `Rye bread` were split between the listed product and an unlisted one.

**Cause.** Codes were matched without letter case and leading zeros, but with their spacing.

**Fix.** The catalog also matches the words of a code, if nothing else fits. The normalized code is unchanged, since registered fingerprints contain
it.

**Test.** `test_no_break_space_names_the_same_product` in `tests/forecast/test_doubtful_exports.py`.
