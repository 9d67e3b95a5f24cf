# A new model had an erased upload as an input

**Found by** an independent tester (a model) who checked a record of requests against the promises.

**Symptom.** A node was paused for 2 s while a client uploaded 300 times and was erased. A sync on the resumed node committed a model with the erased upload. After the purge that model could not be read.

**Cause.** The erasure listed the client's last 256 uploads, and the state machine checked a model's inputs against that list. A lagging coordinator uses an older one. The record named its inputs only by upload id, and the state has no map from an id to its owner.

**Fix.** The record has a `BlendBasis`: each neighbor's client index and sequence, and the generation of the settings. The state machine refuses the model if an owner has no token, if the sequence is erased, or if the settings have changed. The upload still commits, and the coordinator, which has then applied the change, blends again. Entries without the field replay as before.

**Rejected designs.** A longer list only moves the limit, and grows the state. A read barrier before each round costs a round trip and leaves the race between barrier and commit. Refusing every model that was planned before the federation's last revocation needs no new field, but a script that revokes thousands of clients would starve all models.

**Cost.** A few bytes and one lookup for each neighbor of each record, on every node. The effect on throughput was not measured.

**Test.** `test_model_of_a_lagging_coordinator_commits_exactly_if_its_neighbors_and_settings_are_valid`.
