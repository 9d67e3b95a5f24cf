# A snapshot kept the unconverted rows of an abandoned history

**Found by** an independent tester (a model) of upgrades, by reading. The test reproduced it.

**Symptom.** A node that took a snapshot during the conversion from 0.4.0 or earlier answered with receipts and lineages of a timeline that the cluster had abandoned, and later converted them.

**Cause.** A snapshot [drops the rows after the last common time mark](snapshot-keeps-rows-of-earlier-history.md) from pieces and the journal, but `legacy.sqlite` is immutable.

**Fix.** The history's manifest stores that mark, and the one function that reads the file skips later rows. The copy from a peer supplies them.

| Rejected | Why |
|---|---|
| Deleting the file at a snapshot | It can have the only copy of rows before the mark |
| A bound in the SQL condition | A row with a damaged key column would be skipped instead of being reported |

**Cost.** Two integers in the manifest, which 0.5.0 ignores.

**Test.** `test_snapshot_keeps_no_unconverted_row_of_an_abandoned_history`.
