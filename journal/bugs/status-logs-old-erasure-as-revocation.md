# The status logs an erasure of 0.2.0 as a revocation

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Under 0.2.0, a client is erased with another admin file, or before a move, which then copied no log. After the upgrade and a `cluster status`, the `resume` of an earlier backup revokes the client, but serves its erased uploads. So does 0.3.0.
With the other log in `--change-log`, the erasure holds.

**Cause.** Release 0.2.0 stored no time of an erasure, and a logged credential shows an erasure only by its time. Its backups list no logs.

**Failed attempts.** Two fixes were examined and not written. The status could log the time 1 for such an erasure. An earlier node or workstation would compare that with its own 0, and erase a readmitted client's later uploads.
`resume` could refuse if the generation has risen by two without a time. But two rotations do that too, and a restore under 0.2.0 assigns generations again. A fix needs `erased_sequence` in the log's format.

**Fix.** Release 0.5.0 replaced the logs by the archive and the saved states, which both keep `erased_sequence`. A log that 0.3.0 or 0.4.0 has written stays as it is. If nothing
later exists, the erasure is a change that [only another workstation knows](undecidable-restores.md), and `resume` needs `--trust-credentials` or that log.

**Test.** `test_saved_state_has_an_undated_erasure_of_release_0_2_0` in `tests/transfer/test_without_archive.py`.
