# This release's restore commands fail obscurely on nodes of release 0.5.0

**Found by** an independent tester (a model) who read the fixes of restores and tried to break them.

**Symptom.** They failed with an unknown field or query parameter, during a rolling upgrade or after it was undone.

**Cause.** The requests have new fields, and nodes reject unknown ones.

**Fix.** The error says to use that release's command, or to upgrade all nodes first. Leaving the fields out would silently drop the operator's statements.

**Test.** `test_field_that_a_node_lacks_is_explained` in `tests/transfer/test_suspended_copies.py`.
