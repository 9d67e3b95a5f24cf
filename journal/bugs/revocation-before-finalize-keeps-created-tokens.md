# Before the finalization, a revocation can leave created tokens valid

**Found by** an independent tester (a model) of the changes to named tokens. **Open, and not attempted.**

**Symptom.** At level 1, `token revoke` reports the tokens that the revoked one has created as revoked. Those that are created during the command stay valid, and all do if a node of 0.5.0 answers. The finalization revokes none of them. Level 2 holds.

**Cause.** Below level 2 a creation does not name its creator's id, so the ledger accepts one that was authenticated before the revocation, and the node lists the descendants once.

**Ideas.** A creation could revoke its token if the creator is revoked after the commit. The command could list the tokens afterwards, and name those that remain.

**Test.** None yet: the first case is a race.
