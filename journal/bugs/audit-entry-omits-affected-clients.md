# Audit entries omitted the clients of a rollback, and an owner could hide an erasure

**Found by** an independent tester (a model) who tested access and admission.

**Symptom.** `audit log --client ID` listed no rollback of that client. And a request whose array had the extra element `1e999` was applied with an entry that had no client and no details.

**Cause.** The entry took client ids from three fields that it knew. It decoded the whole body and ignored a failure, while the handler's typed decoder skipped the element that caused it.

**Fix.** The entry has a rollback's listed clients and the source of a first model. A JSON body that cannot be decoded whole is logged, and then refused.

**Not changed.** An entry names at most 2,001 clients, so a rollback of a longer list names only those.

**Tests.** The last two of `tests/access/test_audit_log.py`.
