# After a restore or suspension, a readmitted client's valid training was refused

**Found by** an independent tester (a model) of the changes to rollbacks and erasures. The refusal of training from an erased model had introduced it.

**Symptom.** A client was erased and readmitted. After `suspend` and `resume`, or a restore with `--keep-training`, its training from after the erasure got `model_replaced`, and it fell back to the initial parameters.

**Cause.** While a client has no model, its `base_version` also stands for the first version after its erasure. A resumption raised it to the version floor without saving that first.

**Fix.** From level 2, `raise_counters` saves it in `erasure_base_version`, as the two other writers of `base_version` do.

**Open.** An erasure that `resume` repeats does not know its original version, since the archive has only its time. If the backup has an upload of the client, all earlier training is refused, also that from after the readmission.
If it has none, nothing is refused, as in 0.5.0. Archiving the version would fix both. The refusal stays, because erased data that returns is worse than one client's lost training. Before `cluster finalize`, the first case remains too.

**Tests.** `test_training_from_after_a_readmission_survives`, and two expected failures beside it.
