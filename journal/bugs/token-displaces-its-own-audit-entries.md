# A token could push its own changes out of the audit log

**Found by** the review of the documented limits.

**Symptom.** After a rotation, about 100,000 failing requests of the same token removed the rotation's entry.

**Cause.** The full log drops the oldest entry of the largest group, and no request was ever refused.

**Fix.** A bounded log must either drop or refuse. Above three quarters of the log, a node refuses the changes of the
named token whose entries would be dropped next, if most of them are younger than 30 days. The last quarter takes the
other tokens' entries, which would otherwise do the displacing. A token that has filled the log over years still loses
its oldest entries instead. No rule of the ledger changes.

**Rejected.** One group for each operation only changes which request the flood uses. Testing the age of the oldest
entry alone fails, since one old entry would then permit the whole flood.

**Test.** `test_token_cannot_displace_its_own_audit_entry`, which now uses a node, and
`test_changes_that_are_mostly_old_do_not_count_as_a_flood`.

**Cost and limits.** One named token can enroll only about 18 MiB of client ids in a month. Downloads are not refused,
since audits make many. An owner can fill the rest of the log with further tokens, and in a log that is already full,
other tokens' requests displace the largest group as before.

**A gap of this fix**, which an independent tester (a model) of it found: many large concurrent requests all passed the
check before the first was committed. Each node now logs one token's changes one at a time.
`test_concurrent_requests_cannot_pass_the_check_for_a_flood_together` shows it.
