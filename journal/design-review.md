# Design review of 0.2.0

## Problem

Between 0bfaa27 and 9845656 the sync path was rebuilt, and backups, moves, erasure, the encoding and a new client
transport were added, about 20,000 lines in parallel. Such work goes wrong at the seams: two parts solve one problem
twice, a mechanism gets a special case instead of a change, or one part still expects what another used to do.

The reviewer wrote none of the code. The standard was: a file has one job, logic stands once, decisions are pure, and
names are technical terms.

## Method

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

## Faults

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

### A gap on every node

Wiping every node before the first has copied its history exceeds the tolerated minority, so history may be lost. The
cluster must still recover.

| Option | Verdict |
|---|---|
| The node with the smallest gap closes it, and the others copy from it | Loses data. Three nodes that lagged at different times have disjoint gaps, and together all the history |
| Donors serve any range outside their own gap | Handles disjoint gaps, but not a range that no node has |
| **If all nodes have a gap, each takes every other node's rows in its range, and then closes it** | Chosen. It has read every node, so it is safe even if a heartbeat was outdated |

A node with a gap also gives snapshots now, since its state is complete. What is lost reads as `expired`, and
deduplication needs no receipts. Before the change the new test times out, waiting for the third node to serve.

## Restructuring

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

## Left as it is

| Item | Reason |
|---|---|
| `client/admin.py`, `async_client.py`, `call.py`, `storage/fragments.py`, `faults/checker.py` and `forecast/agent.py` have 300 to 345 lines | Each is one class or one list of checks. A split would share its state across files |
| `Cycle` in `forecast/agent.py` also reconciles the catalog | It is the next candidate for a split |
| `purge.py` asks which kind of log it has | etcd's purge needs the member's files, which `ledger` must not know |
| `FragmentStore.write` and `read` serve only tests and experiments | They are thin wrappers of `write_all` and `read_all` |
| `testing/node_process.py` only re-exports | About 30 tests and scripts import it |
| Methods such as `close`, `run` and `clear` have no noun | Their object is the noun |

## Scripts

The placement prototypes failed on a new metric and then on the new frames, and the roofline benchmark on a removed
function. Both are repaired, and the scripts that started a whole run or crashed on `--help` now print it.
[experiments/README.md](../experiments/README.md) lists them all.

Most were run to their end with small inputs. `locality`, `exact_pairs`, `http_servers/compare` and `store_cycle` printed
results until a limit of 150 s on a saturated machine, and `large_fleet` ran that long without an error or a result.
`weighting/lora` and `promise_check` were only started with `--help`.
