# Three slow reads made a node refuse the uploads of all federations

**Found by** an independent tester (a model) of the storage.

**Symptom.** Beside three reads of a 16 MB model from a slow disk, half of another federation's 4 KB uploads got 503.

**Cause.** A round of reads held one of the node's three slots for its whole blend. All federations also shared one blend connection to each peer,
and one estimate of the blend's latency, from which the hedge delay follows.

**Fix.** Only rounds with uploads take a slot; see [slow-blend-expires-upload.md](slow-blend-expires-upload.md). A federation has up to three rounds
of reads of its own. A link has a queue and threads for each federation, started on demand, and the latency is by federation.

**Cost.** A thread and a connection to each peer for each federation that blends at the same time.

**Test.** `tests/server/test_slow_blends.py`: `test_slow_reads_do_not_block_the_uploads_of_another_federation` and
`test_hanging_blends_block_neither_their_receipts_nor_the_models_of_another_federation`.
