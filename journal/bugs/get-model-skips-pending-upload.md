# `get_model()` skipped the pending upload

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** On a link that was late or narrow, it returned the model before that upload as current, and a round of training was lost.

**Cause.** The recovery had 1 s so that stale reads stay fast, and its failure was suppressed.

**Fix.** The 1 s now limits only a probe for a quorum. If that fails, a stale answer is returned as such; any other answer proves a quorum, so the upload is completed with the full timeout, or the call raises.

**Cost.** After a failed probe the model may be downloaded twice. While a cluster refuses uploads, as with full disks, a client with a pending upload cannot read.

**Test.** `test_read_completes_the_pending_upload_when_the_link_returns_late`.
