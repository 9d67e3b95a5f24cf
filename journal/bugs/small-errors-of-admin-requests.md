# Five small errors of administrators' requests and of the scrub

**Found by** independent testers (models) of access and of lost fixes, as leads without a script.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An applied extension could get 503, which means "not applied" | A read barrier followed the commit | It is 504. The other changes describe their result without a barrier | `test_applied_extension_is_not_refused` |
| 256 `client_sizes` with long ids got 413 | The body's limit of 16 KiB was older than that setting | 64 KiB | `test_settings_take_the_stated_number_of_client_sizes` |
| An operator's `enroll --like` enrolled the clients, and then got 403, so they started from version 0 | Only the copy needs an owner | The check before the enrollment reads a route that needs one | `test_operator_who_may_not_copy_a_model_enrolls_nobody` |
| `audit log --since` missed recent refusals | They were counted in an entry with the time of the first one | It includes each entry whose window reaches the start | `test_recent_entries_include_a_refusal_that_an_older_entry_counts` |
| The history's scrub logged a lack of descriptors as damage, for which the manual advises a new disk | It took every `OSError` for damage | The scrub fails and is restarted. Skipping the file would let a resize count it as verified | `test_scrub_does_not_report_a_shortage_of_descriptors_as_damage` |

**Cost.** `--since` can show counts from up to an hour earlier.

## Leads that needed no change

| Lead | Why |
|---|---|
| A logged change with the time 2^62 makes backups undecodable | The route already refuses times beyond the permitted clock error |
| The dashboard's cache and the rollback plans have one lock for all federations | Each bounds the CPU time of such reads, and serves its waiters in order. A named token [has a rate limit](named-token-has-no-rate-limit.md) |
| `audit uploads` counts a fragment that times out as unreadable | It was unreadable then, and the error is on the safe side. The timeouts now adapt to slow disks |
| Each node judges a named token's expiry by its own clock | Ledger time stops during an outage, so it would extend tokens. access.md states it |
