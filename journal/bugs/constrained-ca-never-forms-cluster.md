# A CA with name constraints was accepted, and the nodes rejected each other

**Found by** an independent tester (a model) of upgrades.

**Symptom.** `cluster init` succeeded, and no node became ready: "permitted subtree violation".

**Cause.** Under a company's CA, certificates have the name `cluster-ID.invalid`, and nothing checked what the chain permits.

**Fix.** `init`, `renew`, `move` and `resize` first run a handshake in memory with a trial certificate for all names. So OpenSSL judges constraints, key usage and expiry, and the refusal
lists the names.

**Wrong guess.** The first version also refused a CA that is not valid yet, which only shows that the workstation's clock is behind.

**Tests.** `tests/cluster/test_own_authority.py`.
