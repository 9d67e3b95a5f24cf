# A lost upload made a readmitted client's lineages count as erased

**Found by** an independent tester (a model) who read the operator's tools. The test below confirmed it.

**Symptom.** A client was erased and readmitted, and its latest upload was lost. After a move or restore, its lineages since the readmission answered "erased".

**Cause.** `base_version` meant both the version of the initial parameters and the end of the erased lineages. The import raises it to give such a client the initial parameters.

**Fix.** The import saves the earlier value in a trailing field of the client, and the next erasure clears it. Lineages that an earlier import has hidden stay so, since nothing tells them from erased ones.

**Test.** `test_lost_upload_of_a_readmitted_client_erases_none_of_its_lineages`.
