# A failed log write ended the heartbeats

**Found by** an independent tester (a model) who reviewed the code.

**Symptom.** The log's file system was full for 3 s. Two nodes never sent or read a heartbeat again, and kept running.

**Cause.** structlog's writer raises in its caller, and nothing awaited the task that it ended.

**Fix.** A thread writes the log from a bounded queue, and drops what it cannot write. Only suppressing the error would have left a frozen log disk or
a full pipe blocking the event loop. An error that ends any thread, or a task that nothing awaits, now stops the node with its traceback. Making every
unretrieved task error fatal was rejected: asyncio reports those only at garbage collection, and also for harmless requests.

**Test.** `tests/server/test_side_failures.py`: `test_nodes_with_unwritable_logs_survive_a_peer_restart_and_an_etcd_crash` and
`test_node_exits_with_the_error_that_ends_a_task_or_thread`.

**Cost.** Lines that are still queued at a SIGKILL are lost, as are those beyond 10,000 while the log hangs.
