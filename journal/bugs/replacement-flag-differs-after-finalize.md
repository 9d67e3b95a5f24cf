# A node that ran 0.5.0 during `restore --replace` skipped the checks of `resume`

**Found by** an independent tester (a model) who tested the server's fixes.

**Symptom.** After that node's upgrade and `finalize`, the other nodes refused a `resume` without `--keep-training` or `--discard-training`, and this node accepted it. The same held for `--rehearsal`.

**Cause.** 0.5.0 drops `Lifecycle.is_replacement`, and the finalization did not restore it.

**Fix.** The finalization to level 2 sets it for each import that has reused a name and was never resumed. Both releases record `is_name_reused`, and each replacement has it.
Refusing `finalize` beside an unresumed restore was rejected, since finalizing first is the workaround of a known issue of `resume`.

**Cost.** A restore under the name of a deleted federation counts as a replacement too, if it is unresumed at the finalization. Its `resume` then needs the statement, and it cannot become a rehearsal of this cluster's own backup until it is deleted and restored again.
So does [a restore that was repeated](repeated-restore-needs-a-statement-after-finalize.md), since the second import deletes the first. Until the finalization, the node that ran 0.5.0 still skips both checks.

**Not changed.** 0.5.0 also drops `source_endpoints` and `skipped_claim_index`, and nothing can derive them. By the code, such a node omits the hint about a move's source, or reports an upload of the skipped backup as missing.

**Test.** `test_finalization_restores_the_replacement_flag_that_release_0_5_0_drops`.
