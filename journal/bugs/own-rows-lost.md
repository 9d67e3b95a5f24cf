# Own embedding rows were lost after a restart, a lost response or `upload()`

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** A row of 0.88 came back as the blend's 0.35.

**Cause.** The previous blend was only in memory, and only a successful `sync` computed the rows.

**Fix.** The previous blend is a file. Before each upload, it and the upload's embeddings are staged under the sequence, and the rows are computed from them for any model of that upload. Both files are synced.

**Cost.** Two more synced files in a sync, and three copies of each embedding on disk.

**Test.** `test_own_rows_are_kept_whichever_call_receives_the_model`.
