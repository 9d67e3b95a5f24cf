# Outdated node.toml files erased every disk

**Found by** an independent reviewer (a model).

**Symptom.** After all machines were replaced, they started with the files of their predecessors. Each logged `node_removed`, and erased its data.

**Cause.** A node took itself for its predecessor, which the ledger lists as removed, and accepted its own status as the confirmation.

**Fix.** [The identity check](disk-identity.md) refuses the start. An erasure also needs the status of another node whose checkpoint has the resize.

**Cost.** A removed node that reaches no other keeps its data.

**Tests.** `tests/cluster/test_disk_identity.py`.
