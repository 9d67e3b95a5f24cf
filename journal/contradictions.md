# Contradictions between the documents

## Those of 0.3.0

An independent tester (a model) listed every promise of the requirements and the manual, and found 24 pairs that disagreed. Where they differed in substance, the code had to keep the stronger one.

| The statements | Settled by |
|---|---|
| Every acknowledged upload survives; only retained ones do | Retention is a deliberate reading of the requirements. The README's limits now state it |
| Weights follow similarity; they also follow age, noise and direction | Deliberate: these terms estimate similarity from noisy uploads. docs/quality.md has the rule |
| No sales are shared; uploads showed daily totals after 13 weeks | Code: [secret noise](bugs/daily-sales-in-upload.md). What remains is in [what uploads cannot show](bugs/what-uploads-cannot-show.md) |
| A lineage lists acknowledged uploads; it lists committed ones | Deliberate: a node cannot know whether its response arrived, and the retry gets the same receipt |
| No sample counts leave a client; `convert_to_parameters` keeps counters | Code: both adapters [keep counters local](bugs/counters-and-statistics.md). The plain client uploads exactly what it is given, and the manual says so beside that function |
| Uploads succeed with f nodes down; operations timed out without a slice's holders | The uploads are saved, and the models wait. [Partly fixed](bugs/lost-slice-stalls-models.md), and a known issue. The three durations were of different runs |
| A second version needs an erasure or restore; a move also rebuilds models | Only after the loss of more than f disks, where the first version cannot be served at the destination. The promise names that case now |
| Other bytes are a conflict; other tensor orders and metadata are not | Wording: other parameters |
| A rotated token stops at once; a cut-off node served it for 60 s | Code: [the commands wait](bugs/stale-model-for-old-token.md). Plain HTTP behind a partition is a known issue |
| Only a restore reuses a name; a move does too | Wording |
| A node without a quorum is not shown as `ready`; it was in JSON | Code: [the state `no_quorum`](bugs/ready-without-quorum.md) |
| Syncs of 200 ms work; some requests timed out | Code: [slow syncs](bugs/slow-syncs-fail-uploads.md), given the `election_timeout_ms` that the reference requires |
| A failed leader stalls commits for 0.2 s; etcd elects after 500 ms | Wording: the nodes start an election before etcd's own timeout |
| The status exits with 5 after any rollback of all disks; only if the change log is newer | The stronger one is [impossible](bugs/file-system-rollback-serves.md), and a known issue. The table states the condition |
| Exit status 0 makes it safe to stop a node; one node tolerates no failure | Wording: no data is at risk, and serving meanwhile takes three nodes |
| The agent adopts the best model; it takes seasons unless they double the error | Wording: the network and the shared tables have separate checks |
| No forecaster is trained on the last 14 days; uploads show the last weeks' course | Code: [young stores](bugs/upload-trained-on-last-14-days.md) trained on them. The course is a separate, noisy tensor, and the store guide says so |
| The shared quarter is fixed; a lost state directory shared another | Code: [the secret has a copy](bugs/state-loss-shares-range.md), and without it nothing is shared |
| A negative sum counts as 0; a return moves to its sale | Wording: first the move, then the limit |
| The admin token only reads on client routes; it can act as any client | Wording: after rotating that client's token |
| A deleted federation answers 401; a moved one redirects after its deletion | Wording |
| A stolen node key needs a blocked address; it needs a new cluster and CA | The stronger advice, since the key works from any address |
| The agent uses only HTTPS; loopback has no TLS | Wording |
| A damaged Parquet file does not stop the forecast; the last forecast is kept | The changelog of 0.2.0 was wrong: no forecast can come from an unreadable export |

## Those of 0.5.0

A second list had 44 pairs. The code changed for these, and each has its entry in [bugs/](bugs/).

| The statements | Settled by |
|---|---|
| A complete revocation is served by no node; a replaced machine serves stale reads | Revocations wait for that machine |
| Changes of credentials are archived at once; renewals take up to an hour | The continuous backup has them within 60 s |
| No replaced training is applied; after a restore it can be uploaded | `resume` repeats rollbacks, and asks about the training |
| `rotate --list` readmits nobody; a list of one does | A list readmits nobody |
| Other stores' influence is bounded; not for a product without sales | It is bounded by the best seller |
| One or two peaks are left out; the second counts | It is left out once the usual sales follow |

The others were settled in the text alone. Most were a sentence that lacked an exception which another page of 0.5.0 already stated, so `docs/promises.md` now names these: an operator's explicit `--skip-erasure`, `--undelete` and
`--skip-rollbacks`; a storage limit, a share, and the wait during a rollback or a move; the lag of the dashboard; and the cluster's total load in round ids. The rest were outdated figures, ports and links.
One remains a known issue: the chart's Service routes only to ready pods.
