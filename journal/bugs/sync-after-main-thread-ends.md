# `Client` failed once the main thread had returned

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** A training thread or `atexit` handler got `RuntimeError`.

**Cause.** Python shuts all executors down then, and state writes and DNS lookups used one.

**Fix.** `submit_work` runs the work in place when its executor refuses. Writes and lookups have separate pools, so a hanging lookup delays no write.

**Test.** `test_sync_works_after_the_main_thread_has_ended`.
