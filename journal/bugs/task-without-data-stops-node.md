# An exception in a task that holds no data stopped the node

**Found by** a reviewer (a model), as the class of the failures of the CPU sampling. A tester of lost fixes saw the case of threads.

**Symptom.** With an injected exception in a scrub, the trimmer, the collector, the repair or a dozen other tasks, the node
exited. So did a node at the system's limit of threads.

**Cause.** These tasks shared one task group with the ledger. Thread pools start threads on demand, and raise if they cannot.

**Fix.** The job runner restarts them after a second. Three needed more than that:

| Task | Why | Change |
|---|---|---|
| The repair | A batch that was taken from the backlog would be forgotten, and the node would call itself repaired | A new copier scans again |
| The collector and the purge | The thread of a cancelled caller continued after its `asyncio.Lock` was released, beside the next compaction | The thread holds the lock |
| The status | Peers would act on an outdated one | The node reports that it does not serve until the next update |

`ThreadPool` starts one thread at once, and queues its work if it can start no other. It overrides a private method of
`ThreadPoolExecutor`, since `submit` raises after it has queued the work, and loses the future. A link that could not start its
thread stayed stuck after the shortage, which the test found: its next call now starts the missing threads.

**What still stops a node.** The ledger with its checkpoints, history and checks, the log, the fragment store, and the
loops that hand out rounds and blends. Their state after an exception is unknown, and a restart of the process rebuilds
it. Damage that a restarted task meets stays recorded in the database, so the next checkpoint still stops the node.

**Tests.** `test_exception_in_each_background_task_leaves_nodes_that_serve_repair_and_purge` raises at the first sleep of
every function of the server that is not on its list, so it covers future tasks too.
`test_node_that_cannot_start_a_thread_keeps_running_and_recovers`, `test_failed_task_is_started_again`.

**Cost.** A task that always fails now shows as `job_failed` and by its effects, such as a pending purge, instead of as an exit.
