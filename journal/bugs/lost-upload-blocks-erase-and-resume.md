# One lost upload made `client erase` fail, and every later `resume`

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A client's latest upload was lost, and one of its neighbors was erased. `erase` exited with 1 before its wait for stale reads. After a suspension, `resume` always failed, and the client could not upload again until it succeeded. Release 0.3.0 did the same.

**Cause.** Both commands read each model with an erased input, and raised the 410 of the one that cannot be rebuilt.

**Fix.** They skip that model, which no node serves, and `erase` does not list it as rebuilt.

**Test.** `test_lost_upload_blocks_no_erasure_or_resume`.
