# An exporter that paused was not awaited

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** Exit status 1 after 2 s of the promised 60.

**Cause.** One second without a change meant that the file was written.

**Fix.** Linux refuses a read lease on a file that is open for writing, and the agent waits while that holds and the last write is under 30 s old. A
longer quiet interval would have delayed every cycle. Only the owner or root may take a lease; others keep the old rule. An error while the file
changes is retried.

**Test.** `test_file_is_not_read_while_its_writer_pauses`.
