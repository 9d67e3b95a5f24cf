# Python's warnings in a node's log were no JSON

**Found by** a review of the code. Only a node with a planted warning showed it.

**Symptom.** A warning, such as that of a coroutine that was never awaited, or the error of a finalizer, took several plain lines of the log.

**Cause.** Python writes both directly to standard error.

**Fix.** A node passes both to `logging`. No cost.

**Test.** `test_warnings_and_errors_of_finalizers_at_a_shutdown_are_json_lines`.
