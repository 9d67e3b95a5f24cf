# A catalog that was cut in its last code was registered

**Found by** an independent tester (a model) who tested the clients and the store agent, by reading.

**Symptom.** The complete catalog was then refused, since it did not begin with the registered one.

**Cause.** Nothing checked the end of the file.

**Fix.** `create` and `extend-catalog` refuse a file without a final line break whose last code is shorter than all others, of which there must be
five. Refusing every file without that line break would stop catalogs that work today. Among codes of varying length, a cut one is a possible code, so
the file does not show the cut.

**Test.** `test_catalog_that_is_cut_in_its_last_code_is_not_registered` in `tests/forecast/test_doubtful_exports.py`.
