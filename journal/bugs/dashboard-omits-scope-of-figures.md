# Two figures of the dashboard did not name their scope

**Found by** an independent tester (a model) who tested the dashboard.

**Symptom.** A federation's uploads fell when a node was killed. The latency tile could be read as the clients' latency.

**Cause.** Requests are counted in each node's memory, and summed over the serving nodes. Latency is measured on the
server.

**Fix.** The notes say so. The counts still fall, also in `cluster status`, which has no note.

**Test.** `test_invalid_address_shows_the_default_view_and_figures_name_their_scope`.
