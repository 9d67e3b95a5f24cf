# A silent first resolver kept a node from rejoining

**Found by** an independent tester (a model) who read the sources of the dependencies.

**Symptom.** Each lookup took 5 s, and a restarted node of a cluster with host names was not ready after 75 s.

**Cause.** A link is closed after 2 s of silence, and each new attempt looked the name up again. Calls to etcd did the same within shorter timeouts.

**Fix.** A lookup runs in a thread of its own and outlives the connection that began it. Later connections use the last result at once and refresh it, so a changed
address takes effect one attempt later. etcd resolves its peers' names by itself. It did connect in the reproduction, probably because Go keeps a lookup alive while
several dialers share it; that was not traced.

**Test.** `test_connections_use_the_last_address_while_the_resolver_is_silent`.
