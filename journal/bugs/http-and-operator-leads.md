# Small bugs of the HTTP interface and of `cluster up`

**Found by** independent testers (models) who tested the HTTP interface and the operator's tools, mostly by reading. Each row has a test in
`tests/http/test_http_details.py` that failed before its fix.

| Symptom | Cause | Fix |
|---|---|---|
| A list, `*` or a tag without `W/` in `If-None-Match` got 200 | It was compared as one string | The weak comparison on each item |
| `Prefer: Failover;x=1` was ignored | Letter case and parameters | Both are accepted |
| A catalog fingerprint with a line break was stored | `$` matches before a final line break | A change of settings refuses it. The type is unchanged, so that a stored one still opens |
| Eight bodies over failed links gave their client 429 for up to 70 minutes | `TCP_USER_TIMEOUT` needs unacknowledged data | TCP keepalive. The test checks the socket's timer, not a failed link |
| `cluster up` stopped all nodes after 120 s if one was `disk_full`, so nothing could be deleted | It waited for `/readyz` | A serving node with a full disk counts as started |

No alert fired while every sync ended in `model_pending`. `FedkinModelsPending` is meant for that; only its metric names are tested.
