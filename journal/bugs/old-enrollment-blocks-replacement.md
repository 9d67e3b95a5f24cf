# An old enrollment blocks every later replacement

**Found by** an independent tester (a model) who ran random sequences of an operator's commands.

**Symptom.** A client was once enrolled between a `restore` and its `resume`. From then on, `restore --replace` of any unowned copy was refused, since "only this copy" had
that change. A failback could then only serve the older copy.

**Cause.** Such an enrollment has the time 0 for good, and [the guard](second-restore-drops-revocation.md) took that time for a change of the present suspension.

**Fix.** It counts such a client only if neither the imported backup nor the archive has it, and it has no upload.

**Test.** `test_enrollment_before_an_earlier_resumption_blocks_no_replacement` in `tests/transfer/test_suspended_copies.py`.

**Cost.** None.
