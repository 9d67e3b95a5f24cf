# The log of many rollbacks blocked every restore

**Found by** an independent tester (a model) of the changes to rollbacks and erasures. Logging each client's replaced versions had introduced it.

**Symptom.** After 54 rollbacks of 50,000 clients, `restore --replace` deleted the serving federation and then failed with "record has 1065639 bytes". Without an archive, `resume` exceeded its body's limit after 33.

**Cause.** Each of the log's 32 entries could have 96 KiB of versions, while the whole log travels in one ledger entry of 1 MiB, and as base64 in one request of 768,000 bytes.

**Fix.** A rollback's versions are logged only while the whole log stays within 192 KiB. Two such logs of different branches still fit the request.
Dropping the oldest versions instead would keep the more useful ones, but it changes entries that copies compare, in a replicated rule.

**Cost.** With 12,000 clients, about eight rollbacks of the whole fleet have their versions. A restore from before a later one also refuses the good training after it, once, until the old entries have left the log.

**Open.** The masks are not bounded together, as in 0.5.0. By computation, 32 rollbacks that each list a random half of over 150,000 clients exceed the same limits.

**Test.** `test_log_of_many_rollbacks_fits_a_resumption_and_an_import`.
