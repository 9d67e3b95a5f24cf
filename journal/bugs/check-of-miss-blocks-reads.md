# The check of a miss blocked the reads of models

**Found by** an independent tester (a model) of the core, on one node with 272,000 syncs, after `suspend` and `resume`.

**Symptom.** While 128 callers asked for lineages that do not exist, `GET /model` took 4 s or got 503, instead of 10 ms. Without any load, the dashboard's neighbors of one client took 8.7 s.

**Cause.** The [check of a miss](damaged-index-hides-receipt.md) reads 262,144 rows if the client's next row is recent, as for every version that a restore has skipped.
It ran on the four threads that also find a model's inputs. It also ran at each step of the dashboard's binary search, which answers no `expired`.

**Fix.** Only `Replica.find_model` checks a missing version, and the lookups that can scan have their own threads. In the same run, reads took milliseconds and the neighbors 0.13 s.

**Cost.** Four more threads. Such a crowd still gets retryable errors, and so do other lookups of old receipts and lineages meanwhile.

**Tests.** `test_checks_of_misses_do_not_delay_the_lookup_of_a_models_inputs` and `test_list_of_models_scans_no_table_at_a_missing_version`.
