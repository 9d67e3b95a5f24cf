# With SQLite 3.46 or later, no node started a second time

**Found by** an independent tester (a model) who checked outside services and libraries.

**Symptom.** A new cluster worked. Every later start of a node exited with "no such table: 1", even after a clean stop, on Debian 13 and with conda-forge's Python. The data stayed intact. Release 0.4.0 has the same statement.

**Cause.** `verify_pages` selected from `pragma_integrity_check(1)`, to stop at the first error. The table-valued form quotes its argument, and SQLite 3.46 takes a quoted number for a table's name.
Nothing noticed it, because CI ran one Python with one SQLite, 3.40.

**Fix.** The query has no argument, and `LIMIT 1`. `make test-newest`, which CI calls, runs `tests/test_runtime_versions.py` on conda-forge's Python 3.15 with its newest SQLite and newer libraries.
Those have their own lock file, since the main one has no wheels for that Python, and an unlocked installation would let another project's release fail CI.

**Cost.** A damaged file is checked up to 100 errors instead of one. CI has one more environment, which runs beside the other tests.

**Test.** `test_cluster_serves_through_restarts_a_wipe_a_resize_and_a_restore`, under `make test-newest`.

**Other differences between the versions.**

| Difference | Result |
|---|---|
| Strict X.509 from Python 3.13 | [Fixed](company-ca-fails-on-python-3-13.md) |
| `Path.glob` hides errors from 3.12 | [Fixed](purge-takes-unreadable-directory-for-empty.md) |
| From 3.14, msgspec decodes 5,000 nested lists, which earlier versions reject. So nodes could disagree on a malformed import | Refuted. Only imported rows come from outside, and the importer decodes them and encodes their known fields again, so no entry has the nested field. `test_imported_row_reaches_the_log_without_its_unknown_fields` holds that. The test of the rejection also nests a million lists, which exceeds every version's limit |
