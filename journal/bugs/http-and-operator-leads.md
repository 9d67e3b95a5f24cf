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

## Further leads

From the same testers, and from two more (models) who retested the operator's tools. These fixes have a test, in the same file or in
`tests/http/test_admin_commands.py`, that failed before.

| Symptom | Cause | Fix |
|---|---|---|
| 2,000 refusals of a paused federation raised the `Retry-After` of all others | They advanced the node's schedule of uploads | They have their own schedule |
| Process 1 of a container ignored SIGTERM while it compiled or waited in `upgrade_blocked` | The kernel drops a signal without a handler there | `serve` installs one first. The test ignores the signal by inheritance, not as process 1 |
| `cluster up` stopped all nodes if one repaired for over 300 s | It waited for `/readyz` | At the timeout, a serving node suffices. `LocalCluster` still requires readiness. A node that does not serve by then, as in a very long conversion, still ends the command |
| `aspen,Boise,ID` without a header enrolled the states `NV` and `CO` | No column had digits to tell a header by | In a table without digits, a generic header behind another column needs `--column` |
| The rows `Count` and `Average` became clients | Only totals were known | They are refused like totals |
| A list with a title above `client_id` got the advice to name the column `client_id` | One advice for all | It names the `--column` to pass |
| `client rotate` replaced a file's endpoints and CA without a word | It knows only its own options | Only a warning. The same difference is right after a move or a new CA, and a refusal would delay the replacement of a leaked token |

Only wording changed for two. `cluster status` exits with 0 for a suspended federation, as in 0.3.0: any node can be stopped, and a restore's script waits for that before `resume`. Its help now says so.
`upgrade_blocked` also appears for an expired certificate or another `peer_secret`. A failed handshake does not reveal the peer's release, and a conversion cannot be undone, so the node still waits, and its hint names these causes.

| Lead | Result |
|---|---|
| A long trailer is joined in quadratic time | Refuted by measurement. The parser has no header callback there, and skips 16, 64 and 128 MiB in 11, 46 and 72 ms |
| 2,048 long tensor names exceed a record | No longer so, by reading: the names are committed in chunks |
| After a failed write of the change log, nothing names `ID.toml.new` | No longer so, by reading: the error names it |
| A slow reader has no deadline, even after a revocation | It gives way to any request that needs its bytes, if it stalls or is below 64 kbit/s (`tests/http/test_memory_limits.py`) |
| A response in the kernel's send buffer is not counted | True, by reading. That memory is bounded by `net.ipv4.tcp_mem`, and `TCP_USER_TIMEOUT` frees it |
| Any token learns that a federation has moved or is being restored | Intended. The cluster cannot know all valid tokens then, and a 401 is permanent. Endpoints and CA are no secrets |
| Reads evict uploads | Intended, for a body that is slow while memory is short (`test_stalled_body_is_evicted_for_a_read`) |
| A valid token that waits for a barrier can be displaced | Only a token that the node does not know yet, which looks like a wrong one. The 503 is retryable |
| A 503 after the commit of a phase change or an erasure | No longer so, by reading: `report_partial_change` encloses those steps |
| `shop,Aspen` as the first row of data is taken for a header | No fix is possible: the header `shop,City` above the same rows has the same form. `--no-header` exists for plain lists |
| The space estimate for 0.1.0's data is too high | Shown and partly fixed. It assumed a quorum of data fragments, and 0.1.0 had at most one less. With the fixtures of 3, 5, 7 and 9 nodes it fell from 2.0, 1.6, 1.8 and 1.5 times the converted size to 1.0, 1.1, 1.7 and 1.1 (`test_space_estimate_matches_the_converted_size`). It stays an upper bound, since only the ledger knows an upload's code and expiry. The excess on 7 nodes is not traced |
| Dense readers starve a backup | Not shown. The tester's backup took 9 s of its 30 s |
| Creating a 64 MiB federation delays other syncs by 1.4 s | No broken promise: no request was refused. The `Sketcher` of such a model takes 0.18 s of CPU time; the rest of the delay is not traced |
