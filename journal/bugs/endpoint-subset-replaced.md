# A client lost the endpoints of its credentials

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** Given three of five nodes, it swapped two for nodes that its firewall blocks.

**Cause.** A list of healthy nodes as long as its own was taken for the whole cluster.

**Fix.** The credentials' endpoints always stay behind the learned ones. This also repairs an `endpoints.json` that is already wrong.

**Test.** `test_endpoint_of_the_credentials_is_used_after_others_were_learned`.
