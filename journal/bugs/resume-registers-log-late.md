# `resume` refused for a caller without a log, although the log was on the nodes' machine

**Found by** an independent tester (a model) who checked the promises, twice after restores from copies. The sequences below give the same refusal; those two runs were not traced.

**Cause.** After a start from copies no node appends to a log until it is registered again. `resume` does that after the activation, so a revocation by plain HTTP in between lists its caller as one without a log.
If `resume` failed in between, its repetition found the federation active and registered nothing.

**Fix.** `resume` of an active federation renews the registration. It has no cost.

**Open.** The interval within one `resume` remains, and ends in a refusal. Closing it needs [a registration during the suspension](resume-ignores-logs-seen-in-suspension.md).

**Tests.** `test_repetition_of_an_interrupted_resume_registers_the_log`. `test_plain_http_revocation_during_a_resume_is_logged` is expected to fail.
