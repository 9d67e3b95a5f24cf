# The repetition of an applied upload got a 503

**Found by** the project's own review, and reproduced by an independent tester (a model) who tested the clients.

**Symptom.** A node without a quorum refused it for `Prefer: failover`.

**Cause.** The refusal preceded the lookup of the sequence.

**Fix.** A node that has applied the sequence answers 504, to a valid token only.

**Still open.** A node that has missed the upload cannot know of it. Answering 504 to every upload without a quorum would end the promised refusal. The client library already distrusts a refusal after the body behind a proxy. This is [a limit](../cluster-limits.md).

**Test.** `test_node_without_a_quorum_does_not_refuse_the_repetition_of_an_applied_upload`.
