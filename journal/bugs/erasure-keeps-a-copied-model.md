# An erasure keeps the model of a client that has not uploaded

**Found by** two independent testers (models), of the models' lifecycle and of the recorded requests.

**Symptom.** A client is enrolled with `--like`, erased, moved to another partition and readmitted. The command prints "Erased", but the new holder gets the source's model and lineage.

**Cause.** The rule took a client without an upload for one without data, and `erased_sequence` was the only mark of erased versions.

**Fix.** From level 2, a copy with inputs counts as data. `erasure_base_version` marks the erased versions of a client without an upload. It was always 0 for such a client, so no format changes. The finalization and each change of the phase, as at the end of a restore, complete the erasures that level 1 has left, without touching the credentials. At level 1 the command revokes the client, and fails with that advice.

**Cost.** A client that was readmitted and has uploaded since keeps the lineage of its copied version, until it is erased again.

**Test.** `tests/replacement/test_erasures.py`.
