# One refused large upload made an empty cluster `disk_full` until a restart

**Found by** an independent tester (a model) who tested the storage.

**Symptom.** After a 20 MB upload was refused by a limit of 16 MiB, uploads of 8 KB were refused too, even once the large federation was deleted.

**Cause.** The store was full until a batch like the last refused one would fit. Only a successful write reset that, and nobody writes to a full node.

**Fix.** The one flag answered three questions, which are now separate. Writes stay away only if the smallest federation's upload does not fit (`is_full`). The status says
`disk_full` if the largest one's does not. Compaction works harder while the last refused batch does not (`needs_space`).

Letting the refusal expire was the alternative. The state would flap, and each retry of the large upload would block the small ones again.

**Test.** `test_refused_large_upload_keeps_no_small_one_away`.
