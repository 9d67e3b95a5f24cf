# The dashboard said that a node without a quorum does not answer

**Found by** an independent tester (a model) who tested the dashboard.

**Symptom.** With a named token, a minute after the loss of the quorum, the alert said that the node does not answer. It
answered 503.

**Cause.** `watchHealth` took every error for no answer.

**Fix.** After a node's error it asks `/servingz`, which needs no token, and reports the lack of a quorum or the node's
message.

**Test.** `test_node_that_cannot_check_a_named_token_is_shown_without_a_quorum`.
