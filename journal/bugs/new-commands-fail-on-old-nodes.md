# `restore` and `resume` fail on nodes of 0.5.0

**Found by** an independent tester (a model) who read the fixes of restores and tried to break them.

**Symptom.** During a rolling upgrade, `restore --from-archive` and `resume --keep-training` failed with an unknown parameter or field.

**Cause.** The commands always sent the new parameters, which those nodes refuse.

**First attempt.** The client matched the text of that error, and added advice. The commands still failed.

**Fix.** A statement is sent only if the node's plan needs it, and `wait_s` only to upgraded nodes. An option that 0.5.0 cannot honor is refused before the request, from
the nodes' levels. The match of the text is deleted.

**Test.** `test_restore_and_resume_work_before_the_nodes_are_upgraded` in `tests/transfer/test_previous_release_nodes.py`, with the real 0.5.0.

**Cost.** One more status request. A node of 0.5.0 makes none of this release's checks.
