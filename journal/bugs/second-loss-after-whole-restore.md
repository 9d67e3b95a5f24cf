# A second loss after a restore without a backfill loses old uploads

**Found by** an independent tester (a model), whose part was the fixes of the continuous backup.

**Symptom.** A federation whose upload ids span over 2^40, as after some 30 restores in its cluster, was restored and resumed. The site was lost before the new backup was complete. The next restore lacked 320 of 4,544 uploads, and said so. Release 0.5.0 could not restore such a span at all.

**Cause.** Such an import renumbers the uploads and the lineages' positions. A backup's link to its predecessor was one id offset, so the new backup had none.

**Fix.** From level 2, the ledger keeps the import's list of id offsets until the backup is complete, and the link has that list. A lineage gets a position that the import gave to lineages of at most its age, which is all that a position decides. Those positions are not the exact ones, so a restore takes the lineages from the predecessor alone. Otherwise the new backup's partial ones would make it skip others as repetitions.

**Rejected.** A first backup without a backfill needs no link, but has no manifest for hours, and so loses the new uploads instead.

**Wrong guess.** The first version kept the offsets only in a cluster with an archive. But a new cluster can adopt its archive after the import, so one without an archive keeps them too.

**Test.** `test_second_loss_after_a_whole_import_keeps_the_old_uploads` in `tests/archive/test_sparse_upload_ids.py`.
