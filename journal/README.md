# Journal

Each entry records one decision: the problem, the options with their numbers, and what failed. It describes the product at its time, so its
file names, tests and figures may be outdated. [The manual](../README.md#documentation) describes the present.

An entry is marked **Removed** if its design is no longer in the product, and *partly replaced* if a later entry changes a main decision.
[bugs/](bugs/) has an entry for each bug. Those about the change log, the history in SQLite, sections of sales files or `tests/known_issues` concern removed code.

## The sync path

| Entry | Status |
|---|---|
| [A grid of in-sync holders](grid.md) | Partly replaced: a round of one federation by [rounds](rounds.md), and the single stand-in by [lost-slice](lost-slice.md) |
| [Rounds for all federations](rounds.md) | |
| [The sync path after the columns](sync-throughput.md) | |
| [Where the blend runs](blend-placement.md) | Partly replaced: the assignment of slices to nodes by [grid](grid.md) |
| [The blend kernel](blend-kernel.md) | |
| [The encoding `int8`](encoding.md) | |
| [The kernels of the encoding `int8`](encoding-kernels.md) | |
| [The durability rule and the choice of code](durability-rule.md) | Partly replaced: the choice of code by [grid](grid.md) |
| [Layouts, their conversion, and repair in bulk](layouts.md) | |
| [A lost slice](lost-slice.md) | |
| [The sync path's reactions to failures and load](sync-path-limits.md) | |
| [Checking that a model has every chosen neighbor](complete-models.md) | |
| [The transport between nodes](peer-transport.md) | Partly replaced: the last section is about the transport of 0.2.0 |
| [The HTTP server](http-server.md) | Partly replaced: the first sections are about Granian, which was removed after 0.2.0 |
| [Admission: slow clients, stalled clients and floods](admission.md) | Partly replaced: the single queue limit and retry schedule by [fair-shares](fair-shares.md) |
| [Fair shares and assigned retry times](fair-shares.md) | |
| [The cache of compiled kernels](kernel-cache.md) | |
| [A rotated erasure code](erasure-code.md) | **Removed** after 0.2.0: see [grid](grid.md) |
| [What each node stores](placement.md) | **Removed** after 0.2.0: see [grid](grid.md) |
| [How fragments are stored](segments.md) | **Removed** after 0.2.0: see [grid](grid.md) |
| [The slice cache](slice-cache.md) | **Removed** after 0.2.0: see [grid](grid.md) and [rounds](rounds.md) |
| [Rounds in one process](rounds-in-one-process.md) | **Removed** after 0.2.0: see [grid](grid.md) |
| [Reads and retries](reads.md) | **Removed** after 0.2.0: see [grid](grid.md) |
| [Late and slow nodes](hedging.md) | **Removed** after 0.2.0: see [grid](grid.md) |
| [Overload, stragglers and lost slices](overload.md) | **Removed**: see [grid](grid.md) and [lost-slice](lost-slice.md) |
| [A node on several cores](worker-processes.md) | **Removed** after 0.1.0: see [rounds-in-one-process](rounds-in-one-process.md) |

## The ledger and the cluster

| Entry | Status |
|---|---|
| [The log below the ledger](ledger-log.md) | |
| [The ledger's state: in memory, with SQLite checkpoints](ledger-state.md) | Partly replaced: the history in SQLite by [history-store](history-store.md), and an object for each client by [ledger-columns](ledger-columns.md) |
| [The ledger as columns](ledger-columns.md) | |
| [Checkpoints, snapshots and erasure with a large fleet](ledger-checkpoints.md) | |
| [Handovers of the GIL in a round and in the ledger](ledger-gil.md) | |
| [The history store](history-store.md) | |
| [A node that returns](returning-nodes.md) | |
| [Which etcd may start, and why it exited](etcd-supervision.md) | |
| [Failure detection and the tail](failure-detection.md) | |
| [Zones](zones.md) | |
| [Resizing by sealed logs](resize.md) | |
| [Kubernetes](kubernetes.md) | |
| [Rolling upgrades](rolling-upgrades.md) | |
| [Removing deleted bytes from a node's files](erasure.md) | |

## Backups, restores and moves

| Entry | Status |
|---|---|
| [One export for backup, restore and move](export-and-import.md) | Partly replaced: the change log by [control-archive](control-archive.md), and the order of an import by [serve-first](serve-first.md) |
| [The control archive](control-archive.md) | |
| [Resuming from the archive](resume-from-the-archive.md) | |
| [The continuous backup](continuous-backup.md) | *Partly replaced* by the next |
| [Verified backups](verified-backups.md) | |
| [Serving before the history](serve-first.md) | |
| [Retention across a move or a restore](retention-across-imports.md) | |
| [Imports that cannot stop a node, and restores that fail closed](safe-restores.md) | Partly replaced: the change log by [resume-from-the-archive](resume-from-the-archive.md) |
| [Late changes, and which logged changes a restore repeats](late-changes-and-branches.md) | Partly replaced: the change log and its branches by [resume-from-the-archive](resume-from-the-archive.md) |

## Operations

| Entry | Status |
|---|---|
| [Rollbacks, first models and partitions](rollback.md) | Partly replaced: what a restore refuses by [a statement](bugs/replaced-training-returns-after-a-restore.md) and [logged versions](bugs/restore-forgets-a-later-rollback.md) |
| [One runner for background jobs](job-runner.md) | |
| [Extending a federation's model](extensions.md) | |
| [Named tokens](named-tokens.md) | |
| [Client tokens that renew](token-renewal.md) | |
| [The audit log](audit-log.md) | |
| [The dashboard](dashboard.md) | |
| [Monitoring several clusters, and health checks under overload](monitoring.md) | |

## The client library

| Entry | Status |
|---|---|
| [The client's outbox and state](outbox.md) | |
| [The identity of an upload in the client](upload-identity.md) | |
| [A caller names its retries](upload-keys.md) | |
| [The client's connections](client-transport.md) | |
| [The client's HTTP code against libraries, a second time](http-clients.md) | |
| [Failover and hedging in the client](failover-and-hedging.md) | Partly replaced: probes before a request by the race of [client-transport](client-transport.md) |
| [Refusals behind a proxy](proxies.md) | |
| [Differences and resumed transfers on slow links](differences.md) | |
| [Users' own models](user-models.md) | |
| [Embedding rows that one client trains](own-rows.md) | |
| [`TorchAdapter` follows a contract](adapter-contract.md) | |
| [Restoring a module](adapter-restarts.md) | Partly replaced by [adapter-contract](adapter-contract.md): the inference applies only without `keep_module` |
| [What a PyTorch program has after a restart](local-tensors.md) | Partly replaced: the choice of saved tensors by [adapter-contract](adapter-contract.md) |

## Weights

| Entry | Status |
|---|---|
| [One objective for the weights](one-objective.md) | |
| [Drift, and the previous residual](drift.md) | |
| [Pooling when in doubt](pooling-in-doubt.md) | |
| [Client sizes](client-sizes.md) | |
| [The client validates the blend](client-validation.md) | Partly replaced: the choice with new rows by [fit-protocol-and-isolation](fit-protocol-and-isolation.md) |
| [`fit`: one protocol, no trace, and the choice with new rows](fit-protocol-and-isolation.md) | |
| [Sketches and the neighbor search](neighbor-search.md) | |
| [Weights for each group of tensors](tensor-groups.md) | |
| [The offline evaluation](evaluation.md) | |
| [What real data says about the weights](real-data.md) | |
| [The weighting rule](weighting-rule.md) | **Removed** after 0.1.0: see [one-objective](one-objective.md) |
| [The self weight](self-weight.md) | **Removed** after 0.1.0: see [one-objective](one-objective.md) |
| [Cliques, and a second tuning of the rule](cliques.md) | **Removed** after 0.1.0: see [one-objective](one-objective.md) |

## Forecasts and the store agent

| Entry | Status |
|---|---|
| [The demand forecaster](forecaster.md) | Partly replaced by [fixed-point](fixed-point.md) and [mean-forecast](mean-forecast.md) |
| [Training for hundreds of rounds on unchanged sales](fixed-point.md) | |
| [A forecast of the mean that beats a store's own LightGBM](mean-forecast.md) | |
| [Evidence that survives the blend](pooled-evidence.md) | |
| [Young stores against FedAvg](young-stores.md) | |
| [Which model the store agent forecasts with](adoption-rule.md) | |
| [Orders: the window, seasons, launches and bulk sales](orders.md) | |
| [One guard for outdated levels](level-guard.md) | |
| [One bound on other stores' influence](order-bound.md) | |
| [The opening order](opening-order.md) | |
| [Holiday keys](holiday-keys.md) | |
| [Extending the catalog](catalog-extensions.md) | |
| [What an upload shows about a store's sales](upload-privacy.md) | |
| [Reading sales files](sales-files.md) | |
| [Blocks instead of guessed sections](sales-blocks.md) | |
| [What the agent does with unfinished input](unfinished-exports.md) | |
| [The store agent's memory](agent-memory.md) | |
| [The idle agent](idle-agent.md) | |
| [The demo's fleet and baselines](demo.md) | |

## Measurements

| Entry | Status |
|---|---|
| [The baseline commit](baseline.md) | Measures the removed sync paths of 0.1.0 and 0.2.0 |
| [The roofline of five 4-core machines](roofline.md) | |
| [Server CPU per sync](sync-cpu.md) | Measures the removed sync path of 0.1.0 |
| [Separate machines and large fleets](scale.md) | Measures the removed sync paths of 0.1.0 and 0.2.0 |
| [What the fixes cost a sync](cost-of-the-fixes.md) | |
| [The Vendor load on separate machines](vendor-load.md) | |
| [Where the time of the closing burst goes](time-breakdown.md) | |
| [What the fixes of 0.5.1 cost the sync path](cost-of-the-fixes-in-0.5.1.md) | |
| [The bottleneck of the Vendor load](vendor-bottleneck.md) | |
| [The performance figures of release 0.3.0](figures-of-0.3.0.md) | |
| [Forecast results by release](forecast-results.md) | |

## Tests and reviews

| Entry | Status |
|---|---|
| [Fault testing: the method, and what it found](fault-testing.md) | |
| [An independent check of the promises](promise-check.md) | |
| [The independent check of release 0.5.0](release-check.md) | |
| [The first whole run of the long fault suite](long-suite-of-0.5.1.md) | |
| [Tests of the bugs of 0.3.0 and 0.4.0](tests-of-earlier-bugs.md) | |
| [Review against the libraries, and fuzzing](library-review.md) | |
| [Design reviews](design-review.md) | |
| [First use](first-use.md) | |
| [Contradictions between the documents](contradictions.md) | |
| [Which open cases of the cluster are limits](cluster-limits.md) | |
| [Leads that are neither shown nor refuted](open-leads.md) | |
| [Leads from the tests of the fixes of 0.5.1](open-leads-of-0.5.1.md) | |
| [Leads about backups, restores, revocation and erasure](operator-leads.md) | |
| [Verdicts on the last leads of the core](last-leads-core.md) | |
| [Verdicts on the leads about operations](last-leads-operations.md) | |
| [The last leads on the client library](last-leads-client.md) | |
| [The last leads of the store agent](last-leads-agent.md) | |
| [The last lead and the open issues of the weights](last-leads-weights.md) | |
| [Verdicts on the last leads about the change log](last-leads-change-log.md) | **Removed** after 0.4.0: see [control-archive](control-archive.md) |
