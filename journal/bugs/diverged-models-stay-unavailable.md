# Models that a diverged node of 0.3.0 committed stay unavailable (open)

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Under 0.3.0, a flipped bit in `ledger.sqlite-wal` made a node assign other upload ids, and it committed models with those. The upgrade rebuilds that node. But on every node, `GET /model` of the clients
that last synced through it gives 503 "recomputed with another digest", and their lineages name wrong inputs. A sync gives such a client a correct model, but a program that begins with `get_model()` never gets that far.

**Cause.** The committed neighbor ids are wrong, and a read only recomputes the committed model.

**Why it is open.** The version itself cannot be repaired: only the diverged ledger knew its inputs. A read could build a new version after a mismatch. That was examined and not written, because a corrupt slice
in a holder's memory gives the same mismatch, and the node would then commit and serve a wrong model where it now refuses. A fix must first repeat the blend from the checksummed uploads.

**Test.** `test_model_that_a_diverged_node_has_committed_is_rebuilt`, which is expected to fail.
