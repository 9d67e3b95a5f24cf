# A repeated extension gives an earlier client the larger shape

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** A store was enrolled after the backup and before an extension. After the restore and the repeated extension, its model had the larger shape, and a
client of release 0.4.0 failed at each start.

**Cause.** A client's first shape follows from its index and the client count at each extension. `resume` enrolled the missing clients after the repeated
extension.

**Fix.** The [record of an extension](repeated-extension-has-another-shape.md) has that count, and `extend` first enrolls the missing clients below it. That
changes no rule of the ledger.

**Test.** The end of `test_lost_extension_is_repeated_only_with_its_tensors_and_values` in `tests/extension/test_restores.py`.
