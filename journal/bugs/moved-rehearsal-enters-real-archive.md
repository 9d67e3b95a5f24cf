# A moved rehearsal writes to the real archive

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** After a rehearsed move, the archive had two federations of one name. The documented restore asked for a choice between two unlabeled ids, and the
wrong one revived a token.

**Cause.** The export has the rehearsal's origin, but not its flag.

**Fix.** `move` passes the flag with the destination's activation, which needs no change of the export's format.

**Test.** `test_restore_after_a_rehearsal_repeats_none_of_its_changes[move]` in `tests/transfer/test_rehearsals.py`.
