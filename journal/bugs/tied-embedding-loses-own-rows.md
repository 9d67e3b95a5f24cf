# A tied embedding lost its own rows

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** The module had 0.32 where the client had trained 0.995.

**Cause.** The tensor travels under both names, only one has own rows, and the other was loaded last.

**Fix.** The adapter gives all names of a tensor one value, preferring an embedding's. The export keeps both names, since programs that upload a whole `state_dict` depend on them.

**Test.** `test_tied_embedding_keeps_its_own_rows`.
