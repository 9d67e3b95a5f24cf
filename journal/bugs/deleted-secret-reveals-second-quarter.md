# Deleting a damaged secret revealed further products

**Found by** an independent tester (a model) of the store agent.

**Symptom.** A store followed the error's advice and deleted both secret files. Its next upload had 10 further products of 60, without a warning.

**Cause.** The agent inferred a lost secret from uploads without a cached model. A cached model had to count against that, since agents before 0.3.0 had uploads and no secret.

**Fix.** The fact is recorded: `secret.created` lies beside an original secret. With it, a new secret is a replacement, which shares nothing. The error no longer promises a new one.

**Test.** `test_store_that_has_deleted_its_damaged_secret_shares_no_further_products`.

**Other triggers,** found by an independent tester (a model) of this fix: the marker was missing after an upgrade with damaged files, after a lost state directory, and beside a replacement. It is now written wherever the agent learns that a secret has existed. Only a replacement that an earlier release wrote gets none, since 0.4.0 made some wrongly.

The marker is now the only record: if it cannot be written, the cycle has no cloud model and creates no secret. It cannot replace the state's format in `_repair_secret`, since the rightful replacements of 0.5.0 have no marker either.
