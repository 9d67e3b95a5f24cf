# Responses of admin routes bypassed `max_admitted_bytes`

**Found by** an independent tester (a model) who tested the HTTP interface.

**Symptom.** 40 unread requests for `/parameters` or `/export` of a 32 MiB model took 1.2 GB, with nothing admitted.

**Cause.** These routes never asked the admission.

**Fix.** They, and the export's pages and payloads, admit a response above 64 KiB as a read once its size is known. A general rule in the dispatcher was the alternative,
but it could refuse a change after making it.

**Cost.** A backup or move now shares the reads' half of `max_admitted_bytes`, and retries if that is full.

**Test.** `test_large_admin_responses_are_admitted`.
