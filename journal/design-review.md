# Design reviews

Before each release, a reviewer who wrote none of the code checks it: a file has one job, logic stands once, decisions
are pure, and names are technical terms.

## 0.3.0

### Problem and method

After 2098167 the sync path, the storage, the peer transport and the HTTP server were replaced in parallel. A replacement
leaves callers without a purpose, and tests that went with their code although their property still applies.

| Step | Result |
|---|---|
| The import graph of every package | The layout below |
| Reading the sync path, the holder, the admin and transfer code, and the client's sync | Three files with two jobs, and names. `forecast` and `server/http` were not read |
| A search for runs of 6 equal lines | 47 pairs. One was logic, in two tests. The others are field lists, signatures and imports |
| vulture, and a search for the callers of each hit | One unused attribute, and three methods that only tests or experiments called. Nothing remains of Granian |
| Listing every identifier's words | About 30 private methods without a noun; "donor", "news" and "asked" |
| Every test of 0.2.0 by name, and every removed line under `tests` | Four properties without a test, and one test that had lost its inputs |
| `--help` of every script, and mypy on their calls into the product | None was broken. The new layout broke one, which is repaired. They were not run to their end |

### Layout

| Package | Loose modules before | After | New packages |
|---|---|---|---|
| `client` | 36 | 8 | `http`, `sync`, `admin`, `transfer` |
| `cluster` | 27 | 4 | `network`, `etcd`, `membership`, `local` |
| `ledger` | 23 | 7 | `etcd`, `log`, `placement` |
| `cli` | 22 | 15 | `options` |
| `server` | 16 | 4 | `operations`, `state`, `monitoring`, `runtime` |

Storage and the peer channels imported `attention` for numba's cache flag, vectors and raw memory. Those are now the
package `compiled`, below all its users. That also removed a second intrinsic that turned an address into a pointer.

The contract against import cycles covered two packages, and now covers all. It corrected my first grouping. I had put
`process.py` with the thread helpers, and `authentication.py` with the operations, and each made a cycle: the first
starts the node that uses those helpers, and a round checks a credential again. Two imports are exempt:
`state/federations.py` needs the formats in `holder/codec.py` and `holder/frames.py`.

| Before | After |
|---|---|
| The admin client, 406 lines: routes, and the logging and repetition of changes | `AdminApi` and its subclass `AdminClient`. The change tracker names `AdminApi`, and not a protocol that repeated five signatures |
| `client/transfer.py`, 287 lines | `backup.py` and `move.py`, which share no function |
| The admin service, 284 lines | `admin.py` for federations, and `credentials.py` for clients |

### Tests

Of the 622 test names of 0.2.0, 22 were gone: 10 renamed or merged, 3 with their mechanism, 6 with a change of behavior,
and 3 whose property still applied. A fourth such test had gone in 0460fa4. Each new test fails on a planted fault.

| Property | Planted fault |
|---|---|
| A blend finds a slice that arrives while it waits | It never waits |
| Cached slices survive the installation of a snapshot | A cache belongs to one runtime object |
| A slice that is not on the disk does not stop others from loading | A batch loads all or nothing |
| The queue to a node that hangs is bounded | Obsolete calls stay |

Names and assertions do not show every loss. The test of the blend on every slicing kept both, but took its slices from
the grid, which has one slice on up to five nodes. It again cuts at multiples of 64 bytes too.

Two guarantees of 0.2.0 are weaker by design. Every read of a model blends it again, from memory. The held-out days reach
the upload's profile, which chooses neighbors.

The benchmark reported a wrong answer in one run of the tests: a version 1 that "lacks a chosen neighbor". Its check
required a neighbor in every model that *arrived* after one with a neighbor of the same group. A read of version 1 can
arrive after the sync that built version 2, and that client's group had one other member. The check now compares
versions. A test reproduces the false report. The run's lineage was not kept, so the message now has the input count.

Renaming two variables made a property test fail, because hypothesis derives its examples from the test's source. It
asserts that a client's group gets a weight above 0.3 from the first sync. With 50 dimensions that is false for 5 to 22
of 300 seeds, depending on the groups, and the least weight is 0.21. In 0.2.0 it is false for 14 to 32. The test is
unchanged, and proves less than its name says.

### CI

CI took 552 s on 32 cores. The tests need 3,900 worker-seconds and 4,300 CPU seconds, measured with three workers on a
saturated machine. I replayed those durations through a model of xdist's work stealing, with the locks of the fixed ports.
It gives 1,311 s for three workers, where the run took 1,328 s. The table has its medians, not measurements.

| Workers | In the order of the files | With the tests above 40 s first |
|---|---|---|
| 12 | 369 s | 357 s |
| 16 | 288 s | 296 s |
| 20 | 261 s | 248 s |
| 24 | 242 s | 202 s |

I expected the order to matter most. It gains little below 24 workers, and needs a list of durations that goes stale. So
the limit is 20 workers, which leaves cores for the nodes, and there is no ordering.

Before the tests, uv installs the locked packages in 4 s where pip took 48 s, and the linters run while the kernels
compile. The tests then started after 88 s on the saturated machine, of which the compilation is 78 s. The adaptive rule
alone is 28 s of that. A second process could compile it, but numba does not lock a cache index against two writers.

### Left as it is

| Item | Reason |
|---|---|
| `forecast` has 31 loose modules | The user docs import five of them by path, and a move would need modules that only re-export |
| `forecast/agent.py`, `client/http/call.py` and `client/async_client.py` have 325 to 340 lines. The next twelve have 260 to 300 | Each is one class, one kernel, or one list of types or commands |
| `server/node.py` also derives the node's status | The status reads nearly every part that the file connects |
| `Sketcher.validate_and_sketch` has no caller in the product | Two experiments and the fuzzer use it |
| `testing/node_process.py` only re-exports | It was released in `fedkin.testing` |
| `worker_count` is skipped in a `node.toml` of version 1 | 0.1.0 wrote it, and stored files must open |
| aiohttp and pyeclib are development dependencies | The tests use them as an independent HTTP peer and erasure code |

## 0.2.0

### Problem

Between 0bfaa27 and 9845656 the sync path was rebuilt, and backups, moves, erasure, the encoding and a new client
transport were added, about 20,000 lines in parallel. Such work goes wrong at the seams: two parts solve one problem
twice, a mechanism gets a special case instead of a change, or one part still expects what another used to do.

The reviewer wrote none of the code. The standard was: a file has one job, logic stands once, decisions are pure, and
names are technical terms.

### Method

| Step | Result |
|---|---|
| Reading `ledger`, the sync path, and most of `server`, `client`, `cluster`, `cli` and `attention` | Nearly every finding below |
| Reading part of `forecast`, `simulation`, `storage`, `protocol` and the dashboard | Names, and one call by string |
| A search for runs of 6 equal lines | 26 pairs. All were field lists, imports, or the deliberate copy of the old weighting rule |
| vulture | No dead code. Its hits were callbacks, routes, commands, wire fields and the public API |
| Listing every function name by its first word | Few exceptions to verb and noun |
| Running the scripts in `experiments/` and `benchmarks/` | Two were broken. CI runs none of them |

My wrong guess was that the tools would find the duplicates. The real ones were one or two lines long, such as a formula
or a header's parser, and only reading found them.

### Faults

| Fault | Cause | Fix |
|---|---|---|
| A node that was scanning or copying history, with an empty backlog, was `unreachable` to every peer | `max(0, True)` is `True`. msgspec sent it as a boolean, and the peers refused the heartbeat. mypy accepts a `bool` as an `int` | It is 1. `test_history_gap` already failed on this |
| A backup or move could fail if an upload expired while it was read | The exporter caught `UnavailableError`. The rebuilt reader raises `UploadLostError` once every node has deleted its parts | It catches both. Found by reading, and tested with a stub reader |
| After wiping every node in turn, the last never served and the others stayed `repairing` | A node with a history gap gave neither snapshots nor history | See below |
| `cluster status` and the metrics did not show a suspended federation | | A line, a field, a gauge and an alert. The exit status still means that it is safe to take a node down |
| Under uvloop the client logged "Fatal error on SSL protocol" | A race in uvloop's TLS. The new transport still used that TLS for an `https://` proxy | The client nests two sessions of its own, and the load generator's filter is gone |

The last one is rare. Of 1,920 downloads through such a proxy, half of them cancelled, one logged it, and none of 1,440
after the change. That difference proves nothing, and a test that cancelled at each part of a response passed on the old
code too. So the test asserts the cause: the event loop handles no TLS.

#### A gap on every node

Wiping every node before the first has copied its history exceeds the tolerated minority, so history may be lost. The
cluster must still recover.

| Option | Verdict |
|---|---|
| The node with the smallest gap closes it, and the others copy from it | Loses data. Three nodes that lagged at different times have disjoint gaps, and together all the history |
| Donors serve any range outside their own gap | Handles disjoint gaps, but not a range that no node has |
| **If all nodes have a gap, each takes every other node's rows in its range, and then closes it** | Chosen. It has read every node, so it is safe even if a heartbeat was outdated |

A node with a gap also gives snapshots now, since its state is complete. What is lost reads as `expired`, and
deduplication needs no receipts. Before the change the new test times out, waiting for the third node to serve.

### Restructuring

No stored or wire format changed, and no assertion.

| Before | After |
|---|---|
| `ledger/database.py`, 544 lines: the format, checkpoints, deletions, snapshot files and queries | The package `ledger/database`, with one module for each. The statements take a connection, and only `Database` has locks and transactions |
| `state_machine.py`, 325 lines, with the old rules as methods and the new ones in three modules | A dispatch table, and the package `ledger/rules` of functions over the state |
| `server/models.py` chose versions, found the owner of a payload and queued blends | `models.py`, `recomputation.py` and `sync/blend_queue.py` |
| `cli/federation.py`, 300 lines | 182, beside `settings_options.py` and `catalog.py` |
| The client's connection also parsed responses, its sync also verified them, and the admin client also read its file | `http_response.py`, `verification.py` and `admin_file.py` |
| The history checker also built its index | `faults/history_index.py` |
| Rounds bypassed `Ledger.commit` | `Ledger.commit_all` |
| The command throttled progress lines that began with "Read " | The export limits its own reports |
| The load generator called its processes by a method's name | By the method |
| Written twice or more: the fault tolerance, the largest node count, a payload's offset, the parser of `Fedkin-Endpoints`, the status request, the quarantine directory | Once |
| `get_active_runtime`, although "active" had become a phase; `SharedSession`, without a session; `Changes.add_client`, which added none; `_make_room`, "waves" and a test's "gate" | `get_runtime`, `SharedPool`, `mark_client_changed`, `_free_capacity`, batches and `may_continue` |

The points that were known from 0.1.0 are gone. `cluster up` imports no test code, which an import contract enforces.
The fault injector is outside the wheel. There is one call of `flock`. Client access follows from the route table. Nothing
globs numba's cache, and etcd's exits are classified by an experiment. `BatchGate` and `Ticket` do not exist.

### Left as it is

| Item | Reason |
|---|---|
| `client/admin.py`, `async_client.py`, `call.py`, `storage/fragments.py`, `faults/checker.py` and `forecast/agent.py` have 300 to 345 lines | Each is one class or one list of checks. A split would share its state across files |
| `Cycle` in `forecast/agent.py` also reconciles the catalog | It is the next candidate for a split |
| `purge.py` asks which kind of log it has | etcd's purge needs the member's files, which `ledger` must not know |
| `FragmentStore.write` and `read` serve only tests and experiments | They are thin wrappers of `write_all` and `read_all` |
| `testing/node_process.py` only re-exports | About 30 tests and scripts import it |
| Methods such as `close`, `run` and `clear` have no noun | Their object is the noun |

### Scripts

The placement prototypes failed on a new metric and then on the new frames, and the roofline benchmark on a removed
function. Both are repaired, and the scripts that started a whole run or crashed on `--help` now print it.
[experiments/README.md](../experiments/README.md) lists them all.

Most were run to their end with small inputs. `locality`, `exact_pairs`, `http_servers/compare` and `store_cycle` printed
results until a limit of 150 s on a saturated machine, and `large_fleet` ran that long without an error or a result.
`weighting/lora` and `promise_check` were only started with `--help`.
