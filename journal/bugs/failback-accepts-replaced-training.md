# A copy that was suspended first refuses none of another cluster's training

**Found by** an independent tester (a model) of the operator's tools, with random sequences of commands.

**Symptom.** A federation was suspended in one cluster, served in another, and resumed in the first. Neither a repeated rollback nor `--discard-training` refused any upload.

**Cause.** A rollback refuses the versions below its own, which came from the time of the suspension. The other cluster's versions came from the later time of its resumption. The end of the suspension raised the versions above those, but not the refusals. An erasure had the same fault.

**Fix.** From level 2, the end of a suspension also raises each refusal that the suspension has set. No client can have read a version in between. Raising the versions before the repetitions would need a further record, and would miss a rollback that the operator ran before `resume`.

**Cost.** In such a failback, the clients of a repeated rollback also lose their good training since the original, once.

**Test.** `test_suspended_copy_refuses_the_training_of_a_cluster_that_served_meanwhile`.
