# A second adapter for a running module discarded its training

**Found by** an independent tester (a model) of the clients. Release 0.3.0 had it too.

**Symptom.** A program built a new `TorchAdapter` after a token's rotation, and silently had the body and head of the last sync.

**Cause.** A module with an adapter's hooks was exempt from the check for values of unknown age, since it may serve several clients in turn. The hooks did not say whose they were.

**Fix.** They name their state directory and sequence. If the module has followed this client's last upload, any parameter that differs from the last sync and that no checkpoint has had raises `ConfigurationError`.
Keeping it silently would be wrong for a program that builds the adapter again to undo a bad round. A failed sync records the module like a checkpoint, so a program that then reconnects needs no argument:
it gets the blend if the upload was applied, and keeps its values otherwise.

**Cost.** A failed sync computes the digests of a checkpoint.

**Test.** `tests/client/test_torch_unknown_values.py`: the three tests `test_second_adapter_*`.
