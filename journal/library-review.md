# Review against the libraries, and fuzzing

## Problem

The fault suite runs for minutes, with small models and one version of each library. It cannot show what
happens after months of uptime, with a 64 MiB model, on another etcd, or with a flipped bit in SQLite. So
`protocol`, `ledger`, `storage`, `cluster` and `server` were read against the promises and the libraries, and
the parsers were fuzzed. Each suspicion was reproduced by a test or a measurement before it was fixed.

Timings are from a 32-core AMD EPYC VM at a load average of 40 to 60, from one-off scripts. They show the
size of a problem and are not benchmarks.

## Wrong answers and lost changes

| Fault | How it showed | Fix |
|---|---|---|
| `ledger.sqlite` had no checksums | A flipped bit was read back as another receipt. A flipped attempt id would have deleted a retained fragment, and a flipped client row would have made the replica diverge | A CRC-32 in each row, and client counts in the cluster row |
| A snapshot copied damaged rows | The receiver installed them | The receiver checks every row first, and tries the next donor |
| A snapshot could be behind its receiver | A donor that loses its disk after its heartbeat exports an older state. The receiver installed it over its newer rows | The position must be ahead |
| Concurrent changes of different settings | Three nodes answered 200, and one change was reverted: the settings were read before their generation | One read supplies both |

Three responses to a damaged database were considered. Stopping with an instruction needs an operator for a
failure that the cluster can repair. Replacing the database in the running process means closing reader
connections in every thread. The node instead writes a marker and exits, as after a failed sync, and the next
start moves the file aside. Only `SQLITE_CORRUPT`, `SQLITE_NOTADB` and a wrong checksum count as damage: an
error such as "no such column" can come from a release, on all nodes at once, and would discard every copy.
`PRAGMA quick_check` at start-up reads the whole history and checks no content. The checksums do not cover
SQLite's indexes, so a damaged index can still hide a history row on one node.

Tests: `tests/ledger/test_database_damage.py`, `tests/server/test_sync_service.py`.

## Stalls and growth

| Fault | Before | After |
|---|---|---|
| Twelve concurrent 64 MiB syncs on 3 nodes overflowed the write queues (512 MiB for a connection, 256 MiB for a disk) | 9 of 24 refused, 1 model incomplete | None of either, once a large upload takes several slots of the gate and is encoded in a thread |
| pyeclib holds the GIL, so that thread alone did not free the event loop | Longest pause 314 to 372 ms (5 nodes), 194 to 297 ms (15) | 42 to 92 ms and 14 to 36 ms, with 4 MiB or one stripe in each call |
| Expiry used `np.unique`, on the event loop of all nodes at once. Worst case: every input is pinned | 179 ms at 12,000 clients, 2.7 s at 120,000 | 36 ms and 0.65 s, with a sort |
| Collection made a Python object for each fragment | 0.5 s on the event loop at 800,000, and 120 bytes each | One array of under 64 bytes each, compared in a thread |
| Expiry in one federation scanned the history of all others, under the write lock | 290,000 SQLite instructions for 20,000 foreign rows | Under 2,000, with indexes that start with the federation |
| Every expiry encoded the initial parameters again on the event loop | Up to 64 MiB for each federation | Once, in the checkpoint's thread |
| The log kept 60 s for a lagging node, so a slower snapshot arrived behind the trim point, every time | Shown on the trim decision alone, not with a real slow snapshot | Trimming waits up to 30 minutes for a node that copies a snapshot |
| The first serving node trimmed the log even if it could not reach etcd | No trimming | The first ready node trims |
| A donor kept an abandoned export | Until its restart | 120 s |
| Initial parameters expired 20 s after their first chunk. 64 MiB took 5 to 18 s on loopback | On a slow link the federation could never be created | They expire 20 s after their last chunk |

Tests: `tests/server/test_long_uptime.py`, `test_trimming.py`, `tests/ledger/test_replica.py`,
`test_state_machine.py`. They assert counts and bytes, not times. The sort has no test of its own speed.

## Mismatches with libraries

| Library | Fact | Source | Effect before the fix |
|---|---|---|---|
| etcd | 3.6 renamed `--experimental-peer-skip-client-san-verification`, and 3.7 removed all experimental flags | etcd.io/docs/v3.7/upgrades/upgrade_3_7, etcd-io/etcd#19362 | No cluster with TLS could start on 3.7 |
| grpclib 0.4.9, h2 4.4.1 | A channel keeps a connection whose 2^30 stream ids are used up | `grpclib/client.py`, and a test that sets the last id | After 8 months at 50 calls/s, every call to that member failed |
| SQLite | `DO UPDATE` without a conflict target is a syntax error in 3.34 | sqlite.org/lang_upsert.html, and the 3.34.0 shell | The first checkpoint would fail on such a system |
| msgspec | `DecodeError` is a `ValueError` only from 0.21 | Ran 0.19.0, 0.20.0 and 0.21.0 | With the permitted 0.19, a malformed peer request would get no reply |
| pyeclib 1.8.0 | The extension never releases the GIL | It imports no `PyEval_SaveThread`; measured above | See above |
| Granian 3.0.0 | `Content-Length` may have any number of leading zeros | Fuzzing | Over 4,300 digits made `int()` raise before authentication |

One more crash came from reading: after a restart a revoked client had no profile, so the administrator's read
of its pending model was an internal error.

## Assumptions that hold

| Assumption | Source |
|---|---|
| "no leader", "not capable" and "rpc not supported for learner" are returned before the handler runs | etcd, `v3rpc/interceptor.go` |
| "too many requests" and "request is too large" are returned before `Propose`. An entry of 1 MiB fits the default limit of 1.5 MiB | etcd, `processInternalRaftRequestOnce`; `etcdmain/help.go` |
| Deleting an absent key returns the current revision and creates none, so positions have no gaps | etcd, `storeTxnWrite.DeleteRange` |
| The NOSPACE alarm refuses only `Put`, `Txn` and `LeaseGrant`, so read barriers and trimming go on | etcd, `applierV3Capped` |
| etcd compacts nothing by itself. `--max-snapshots` stays until 3.8 | `etcdmain/help.go`, etcd-io/etcd#21161 |
| msgspec 0.23 does not allocate for a MessagePack header that claims 2^32 elements | `tests/fuzz/test_parsers.py` |
| safetensors 0.8 raises only `SafetensorError`, and the fast path for a canonical header agrees with it | The `upload_body` and `initial_parameters` targets |

etcd 3.6 and 3.7 were not available to run. uvloop's source was not read.

Wrong guesses: that `-0.0` changes the digest when a model without neighbors is recomputed (the kernel starts
its sums at `-0.0`); that extreme finite uploads give NaN weights (500 seeded fleets with scales from 1e-45
to 1e30 gave none); that a ledger record which decodes can raise in the state machine; and that
`neighbor_count` 256 stalls a node (6 ms for a selection among 2,000 clients, against 0.6 ms at 32).

## Fuzzing

`tests/fuzz/targets.py` has one function for each parser. CI runs 400 seeded mutations of each. The
coverage-guided runs used atheris 3.0.0 with 2 GB and 5 s for each input, for 25 to 45 s each:

```sh
python -m tests.fuzz.run_atheris ledger_entry /tmp/corpus 45
```

| Target | Inputs in the last run | Finding |
|---|---|---|
| `peer_stream`, `peer_request` | 12,874 and 25,737 | None |
| `segment` | 241,844 | None |
| `ledger_entry` | 2,013,448 | None |
| `initial_parameters`, `upload_body` | 2,479,158 and 3,423,897 | None |
| `model_body` | 1,486,797 | None |
| `client_state` | 33,676 | An unknown dtype raised a bare `ValueError` |
| `profile` | 8,306 | None. Reading found that `link_count` reached kernels that check no bounds |
| Mutated HTTP request heads, sent to one node by a one-off script | 33,852 | The `Content-Length` above |

The attention package and the native libraries are not instrumented, so the fuzzer is blind inside them. Two
first "findings" were faults of the checks: libFuzzer traces comparisons, and so forged an XXH3 checksum and a
BLAKE3 digest within seconds. A check must allow for inputs with a valid checksum.

## Left as it is

- **A 64 MiB sync still copies the model several times on the event loop.** With eight at once on 5 nodes, each
  of the other nodes lost a peer's heartbeat 3 to 6 times (11 to 14 before the smaller pyeclib calls). No sync failed.
- **A refusal of a 64 MiB upload can take 15 s** if a majority's disks freeze while their heartbeats continue,
  because the timeout grows by 1 s for each 5 MB. This is from the code and was not measured.
- **31 nodes** were reviewed by reading only.
