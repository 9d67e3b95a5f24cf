# The error that stopped a node was not logged as JSON

**Found by** an independent tester (a model) of the promises, in recorded runs on three and seven nodes. Those logs were not kept, so their errors are unknown.

**Symptom.** The log ended with "Exception Group Traceback" and many more plain lines, where the manual promises one JSON object for each line. A failed write repeats it.
A refusal, as for a damaged `ledger.sqlite`, ended the log with a plain "Error: ...".

**Cause.** `run_node` raised the error, and the interpreter or the command line printed it.

**Fix.** The node logs `node_failed` with `cause`, and with `exception` unless the error is one of its own refusals. It still exits with 1.
An error before the log is set up, such as an invalid configuration file, is still a plain message of the command.

**Cost.** A script that looked for a last line "Error:" must read `cause`.

**Test.** `tests/server/test_log_format.py`.
