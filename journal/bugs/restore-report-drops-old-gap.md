# The restore report dropped a gap after 63 later ones

**Found by** an independent tester (a model) who tested backups, restores and moves.

**Symptom.** A lost upload was no longer listed.

**Cause.** The report read the live sequence set, which closes its lowest gap.

**Fix.** The client's restore mark keeps the closed gaps. Beyond 64, the last range widens. See [the explanation](../late-changes-and-branches.md#backups-and-versions) for the alternatives and costs.

**Test.** `test_report_lists_every_gap`.
