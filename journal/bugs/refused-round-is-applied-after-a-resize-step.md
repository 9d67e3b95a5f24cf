# An upload could be applied after its refusal during a resize

**Found by** an independent tester (a model) of the core, by reading. The test reproduces it with a patched node that delays a copy of the entry. No run under faults has shown it.

**Symptom.** The client gets `upload_refused`, and the upload is applied later.

**Cause.** An append that times out is repeated, so the log can have an entry twice. A round that began before a resize's conversion is rejected as not durable, and the node tries again. If that attempt failed too,
it refused the upload. Once the resize is suspended or cancelled, a late copy of the first record is valid.

**Fix.** After that rejection, a failed second attempt answers `outcome_unknown`.

**Rejected.** Remembering rejected attempts in the ledger, which would stay off until `finalize`. Passing on whether the append was repeated, for so rare a case.

**Cost.** Some true refusals become `outcome_unknown`. Clients repeat both.

**Test.** `test_upload_whose_rejected_record_is_applied_later_was_not_refused`.
