# After a deleted rehearsal, `resume` advised deleting the real federation

**Found by** an independent tester (a model) who read the fixes of restores.

**Symptom.** `resume` said that the federation "was deleted after its backup: delete it again", although only a rehearsal's copy had been deleted.

**Cause.** The deletion of an unproven branch shared its message with a proven one.

**Fix.** The refusal stays, because that copy may have been the real one. The message names its cluster and advises no deletion.

**Test.** `test_deletion_of_a_rehearsal_does_not_advise_another_deletion`.
