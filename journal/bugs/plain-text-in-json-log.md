# The event loop wrote plain text into the JSON log

**Found by** an independent tester (a model) of the core, once, in a run with reset connections.

**Symptom.** "Fatal error on SSL protocol" and a traceback of several lines, where the manual promises one JSON object for each line.

**Cause.** uvloop and asyncio report through `logging`, which had a plain formatter.

**Fix.** That handler uses structlog's formatter, with the same fields.

**Test.** `tests/server/test_log_format.py`.
