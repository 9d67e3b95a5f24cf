# Models that a diverged node of 0.3.0 committed stayed unavailable

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Under 0.3.0, a flipped bit in `ledger.sqlite-wal` made a node assign other upload ids, and it committed models with those. The upgrade rebuilt that node. But on every node, `GET /model` of the clients
that last synced through it gave 503 "recomputed with another digest". A sync gave such a client a correct model, but a program that begins with `get_model()` never got that far.

**Cause.** The committed neighbor ids are wrong, and a read only recomputed the committed model.

**Fix.** After a mismatch, the node and its peers each blend the digest-checked uploads that their own ledger lists, with the reference code and without the slice caches. If a quorum computes the very digest
that the read did, the read commits a new version, conditional on the old one. Otherwise it refuses as before. On one node, the kernel and the reference code must agree. No ledger rule changes.

**Rejected.** A new version after any mismatch: a corrupt slice in one holder's memory gives the same mismatch. An `ErasedInputsRecord`: it marks every model that lists an upload, and valid models list the same uploads.

**Limits.** The replaced version keeps its wrong lineage, because only the diverged ledger knew its inputs. A lineage that names an upload of another federation, or one without bytes, is not replaced by this check.

**Cost.** None without a mismatch. After one, each node reads all inputs. A node starts one check at a time.

**Tests.** `tests/server/test_lineage_check.py`.
