# Clients' slow downloads stalled `client revoke` and `cluster status`

**Found by** an independent tester (a model) of the changes to admission. [Admitting every large response](named-token-reads-bypass-admission.md) had introduced it.

**Symptom.** Beside 700 downloads at 64 kbit/s, commands that read the list of 4,000 clients took 29 to 44 s instead of 2 to 5.

**Cause.** The reserve for small holders exists only while two federations are active, so a sole one could hold all read bytes, and the list was refused.

**Fix.** Up to eight reads of the administrators, with a sixteenth of `max_admitted_bytes` together, are admitted beyond the other limits. Counting the administrator as contention would have freed bytes only as the slow downloads end.

**Cost.** The admitted bytes can exceed their limit by that sixteenth. All named tokens share the allowance, so a viewer can use it up.

**Test.** `test_downloads_of_a_sole_federation_leave_the_administrator_a_bounded_allowance`.
