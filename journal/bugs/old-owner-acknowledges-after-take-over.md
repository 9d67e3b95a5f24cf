# An owner without its archive goes on acknowledging after a take-over

**Found by** an independent tester (a model) who tested an operator's first month with default settings.

**Symptom.** The old site lost only its link to the archive. Another cluster resumed without any option. 20 s later the old one still acknowledged uploads that
the new owner lacked, and served a token whose revocation was complete.

**Cause.** The only evidence of a running owner was its progress object in the archive.

**Fix.** The take-over needs [a statement](rehearsal-takes-over-stopped-cluster.md), and is refused in spite of it while a known address serves the federation.
The addresses are those of the progress object, of a move's destination, or of `--replaces`. The node asks `/servingz?federation=NAME&origin_id=ID` without a
token, so it need not trust the certificate, and a false answer can only refuse. The origin id is random, so the answer tells a stranger nothing.

If the owner is unreachable too, the operator's statement can still be wrong. The former owner then suspends its copy when it reaches the archive, keeps it, and
its status names the latest uploads that its continuous backup lacks.

**Test.** `test_owner_without_its_archive_is_not_taken_over_and_keeps_its_uploads_if_it_is` and
`test_take_over_without_an_archive_is_refused_while_the_replaced_cluster_serves` in `tests/transfer/test_statements.py`.

**Wrong first design.** The probe sent a wrong client token, and read 401 as "serves" and 503 as "suspended", which would also have worked against release
0.5.0. But a deleted federation answers 401 too, so a cancelled move could never have been resumed while its destination ran.

**Not built.** A lease would be a guarantee, but an outage of the archive would then stop syncs. So after a wrong statement two clusters can still acknowledge
uploads, and `tests/transfer/test_open_limits.py` has an expected failure for that.

**Cost.** An address that drops packets delays each of the two checks of a `resume` by the probe's timeout of 3 s. An owner that still runs release 0.5.0 does
not answer the probe.
