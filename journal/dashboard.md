# The dashboard

It runs inside a node, so its cost is taken from syncs. It must also work when it is needed most, without a quorum.
So its views read the local replica and peer heartbeats, and only the list of federations needs the ledger.

## The map

Sketches of 12,000 synthetic clients in groups of very unequal size, 512 dimensions. The score is the share of a
point's 10 nearest neighbors on the map that belong to its group. One core of a shared EPYC, one run.

| Layout | 10 groups | 40 groups | CPU |
|---|---|---|---|
| First two principal components | 93.5% | 74.2% | 0.12 to 0.16 s |
| t-SNE on 320 landmarks, the others interpolated | 100% | 99.95% | 0.30 to 0.39 s |

Two components follow the largest groups and pile the small ones on each other, and the small groups are what an
operator looks for. Every other landmark is the client farthest from those chosen so far, so that a small group gets
one. In the first screenshot a group with a single landmark was one dot, however many clients it had; positions now
have a jitter of 0.3%. The layout is 100 lines of NumPy. scikit-learn or UMAP would add a large dependency to every
node for it, and were not tried.

## Keeping the event loop free

The fleet is read in steps of 128 clients with a pause between them, and the layout runs in a thread. A result is
cached for 30 times as long as it took, so each view costs at most about 3% of a core with any fleet size and any
number of open tabs, and a busy node refreshes less often.

Latency of `/healthz` in a loop, as a probe of the event loop, on three nodes of a cluster with 12,000 clients and
18 syncs per second. The machine had a load average of 45 on 32 cores, which sets the baseline.

| | p99, ms | Maximum, ms |
|---|---|---|
| No dashboard | 10, 10, 15 | 12, 16, 25 |
| While every view is computed from a cold cache | 14, 17, 31 | 21, 28, 51 |

Neighbor age and turnover need two lineages from SQLite, so the fleet-wide quantiles come from 128 random clients
(0.3 to 0.4 s, mostly pauses). Sync rate and latency are differences of the Prometheus histogram, sampled every 2 s
and summed over the peers on request, which adds nothing to the sync path.

## Browser

The page is plain modules with no build step. Elements are built from text nodes only, and the Content Security Policy
requires Trusted Types, so an assignment to `innerHTML` would throw. The token is sent as a header from session
storage. A cookie would have needed CSRF protection on every admin route.
