# The remedy for differing ledgers deadlocked

**Found by** an independent tester (a model) who tested the changes to histories and moves.

**Symptom.** With one node down, two ledgers differed. The operator deleted one, as the manual says. That node logged `snapshot_failed` until the other was restarted.

**Cause.** A disputed node exported nothing until a peer confirmed its digest, and the only peer needed the export first.

**Fix.** A node remembers which peers differed, and exports again once each of them agrees or reports that it has no ledger. It still serves only after a confirmation.
Ending the dispute when the peer merely disappears would let a wrong ledger seed a third node and outvote the right one.

**Test.** `test_node_exports_once_the_peer_that_differed_has_lost_its_ledger`.
