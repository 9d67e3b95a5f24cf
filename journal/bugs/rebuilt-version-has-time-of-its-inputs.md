# The dashboard dated a rebuilt version by its newest input

**Symptom.** After an erasure a day after the fleet's last upload, "Until" showed the rebuilt model for that whole day.

**Cause.** No version had a stored time.

**Fix.** A model that is committed apart from its upload carries the coordinator's Unix time, in its record and its row, and so through backups and moves. That costs 9 bytes in those rows and none in the others.
The time marks cannot replace it: they are in ledger time, and 3% of the age apart. Versions that an earlier release rebuilt keep the old estimate.

**Test.** `tests/dashboard/test_rebuilt_versions.py`.
