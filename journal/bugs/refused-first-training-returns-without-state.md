# A client's refused first training is applied from a new state directory

**Found by** an independent tester (a model) of the cluster. **Open.** Release 0.5.0 has it too.

**Symptom.** A client trained from version 0, the fleet was rolled back, and its `sync` got `ModelReplacedError`. A process with a new state directory repeated that `sync`, and it was applied.

**Cause.** Since [an earlier fix](rollback-drops-the-model-of-an-unconnected-client.md), the status takes a client without an upload for one that has never connected. The library then states the rollback's version as the base. Both versions have the initial parameters.

**No fix was tried,** for lack of time to test one before the release. Undoing that fix would drop the trained model of every client that first connects after a rollback.
A narrower rule could use the refusal, but the ledger records it only for uploads without a base version.

**Test.** The strict xfail `test_refused_first_training_is_refused_again_without_its_state_directory`.
