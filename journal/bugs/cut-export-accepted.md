# An export that was cut in its last number was accepted

**Found by** a review of the code of 0.3.0, and reproduced by an independent tester (a model) who tested the store agent.

**Symptom.** A price of 12.99 became 1, and the order 212 units for 139.

**Cause.** Only the required cells of the last row were checked.

**Fix.** The export record notes the final line break, and its loss is a loss. Many exporters write none, so a first export needs
[other evidence](cut-first-export-accepted.md).

**Test.** `test_export_that_is_cut_in_its_last_number_is_refused`.
