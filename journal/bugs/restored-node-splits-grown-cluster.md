# A restored node ran as a second cluster

**Found by** an independent tester (a model) of resizes.

**Symptom.** Node 0 was restored from a copy that was taken while it grew to three nodes. It ran alone, the others called it `ready`, and uploads that it acknowledged after a `resume`
vanished.

**Cause.** It committed its restore, which cancels a resize and drops the links, before it compared generations. The handshake carries the generation of `node.toml`, which a cancelled target
has too, so it proves no seal.

**Fix.** `GenerationCheck`: a node announces the generation of its checkpoint to each peer whose heartbeat has an earlier one. The receiver exits if its own log lacks that seal after a read
barrier. It checks before it commits anything of a restore.

**Rejected.** A field in the handshake, which 0.5.0 parses by offset. A new channel, whose rejection 0.5.0 logs as a warning. An unknown call only fails.

**Cost.** Nothing while all nodes have one generation.

**Tests.** `tests/server/test_restored_generations.py`.
