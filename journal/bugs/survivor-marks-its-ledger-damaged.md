# A survivor could take a restored majority for proof that its ledger was damaged

**Found by** an independent tester (a model) who read the code. It was shown in process only.

**Symptom.** A node that is unfrozen beside a majority on copies exits, and says that its data is unchanged. If its comparison of digests came first, it marked its ledger as damaged, and the next start moved it away.

**Cause.** The comparison ignored histories, and the logs of the copies end before the survivor's position.

**Fix.** A request for a digest names its history, and a node of another one answers that it does not know.

**Test.** `test_ledger_is_not_compared_with_those_of_another_history`.
