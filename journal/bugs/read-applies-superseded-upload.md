# `get_model()` made an old pending upload the latest

**Found by** an independent tester (a model) who reviewed the client's fixes. Release 0.3.0 did not have this bug.

**Symptom.** A replaced machine started again and only read its model. Its unsent upload 2 became upload 12, and displaced ten later ones.

**Cause.** Since [pending uploads are never dropped](pending-upload-dropped.md), a conflict gave them a higher sequence, whichever call met it.

**Fix.** If the cluster is past the pending sequence, the call reports `SequenceConflictError` once. If the other copy has used only that
sequence, nothing orders the two uploads, and both are still applied.

**Test.** `test_read_does_not_apply_a_pending_upload_that_another_copy_has_superseded`.
