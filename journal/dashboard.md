# The dashboard

It runs inside a node, so its cost is taken from syncs. It must also work when it is needed most, without a quorum.
So all its views read the local replica and peer heartbeats.

## Never showing old data as current

At 0bfaa27 a failed request added a line of text and left "3 of 3" and the green badges, and a paused node went unnoticed
for the 30 s of the request timeout. The list of federations was a linearizable read, so without a quorum it stayed
empty and the page said "There is no federation yet". Full disks showed only as "0 failures".

Now one route, `/v1/cluster/overview`, returns the status, `accepts_uploads` and the federations from memory. The page
asks every 2 s with a timeout of 4 s, and derives everything about health from the last result alone. In Chromium it
turned gray 4.9, 5.4 and 5.9 s after SIGSTOP, and 0.9 s after SIGKILL. An empty list means "no federation" only with a
quorum, since a wiped node has an empty replica too. A hidden tab does not poll, so it is gray when it returns, until
the next answer. Failing over to another node from the script would need CORS and a wider `connect-src`; the banner
links to the other nodes instead, and a load balancer does it by itself.

## The sync rate

Each node kept its own samples, and a request summed those of the reachable nodes. So a dead node took its share of the
past with it: the test's 12 syncs vanished from the chart. Three options were considered, and the last was built:

| Option | Problem |
|---|---|
| Keep the past in the browser | A reload loses it |
| Count uploads in the local ledger | It has no latency or errors, and catching up or importing looks like a burst |
| Every node polls all nodes' counters every 2 s and keeps the sums | N calls per node and interval, at 70 us for reading the counters. Heartbeats are 20 times as many |

A restarted node copies a peer's history. A node that was paused spreads the increase over the intervals that it missed.
The syncs that a node finished in its last 2 s before a crash are not counted.

## The client list

The browser used to sort the map's data, which is a sample above 16,000 clients and 2 MB or more for each refresh.
Sending all of 120,000 clients would be about 18 MB. Now the node reads all clients into NumPy columns, 256 in a step,
and filters and sorts them in a thread. The weights of a step are one `reduceat`. In a process with 120,000 synthetic
clients and nothing else, a snapshot took 0.35 to 0.37 s of CPU, a search with a new order 20 ms, and the longest delay
of a 2 ms timer was 5 to 8 ms (7 to 10 ms for the map). Maintaining the columns in each sync would remove the snapshot,
but would charge the sync path for a page that is rarely open.

## Old versions

`models` has no time column, and versions jump to about 1.8e12 at a restore. A date is found by bisection over version
numbers, with "the newest version up to v" as the probe, so gaps cost at most 41 lookups and no schema change. It assumes
that a client's upload times rise; a node with a wrong clock shifts the answer. The mean weights of a period come from at
most 256 versions: the list is thinned by half whenever it overflows, which stays even across gaps in the numbers.

## The map

Sketches of 12,000 synthetic clients in groups of very unequal size, 512 dimensions. The score is the share of a
point's 10 nearest neighbors on the map that belong to its group. One core of a shared EPYC, one run.

| Layout | 10 groups | 40 groups | CPU |
|---|---|---|---|
| First two principal components | 93.5% | 74.2% | 0.12 to 0.16 s |
| t-SNE on 320 landmarks, the others interpolated | 100% | 99.95% | 0.30 to 0.39 s |

Two components follow the largest groups and pile the small ones on each other, and the small groups are what an
operator looks for. Every other landmark is the client farthest from those chosen so far, so that a small group gets
one. The layout is 140 lines of NumPy. scikit-learn or UMAP would add a large dependency to every
node for it, and were not tried.

Small groups were still one dot with a jitter of 0.3%. Groups of 8 to 30 among 12,000 clients in 40 groups, mean of three
seeds, on 640 by 480 pixels. The score is the share of a small group's 8 nearest points that belong to it.

| Variant | Score | Distance to the nearest point of the group, pixels |
|---|---|---|
| Jitter, perplexity 20 | 94.7% | 1.2 |
| A disc for each landmark's clients (one seed) | 93.8% | 1.1 |
| A disc for each cell of a 64 by 64 grid | 88.3% | 3.1 |
| The same with perplexity 12, 8, 5 (chosen), 3 | 90.4%, 92.6%, 95.5%, 97.6% | 3.1 to 3.3 |

The first guess, that a small group has one landmark, was wrong: it gets several, and t-SNE contracts them to one point.
Discs then overlapped, because a perplexity of 20 draws a group of few landmarks toward the others. A lower one
fixes that, but gives large groups dense spots that mean nothing, which are visible at 5, so 3 was not taken. Drawing
11,770 points takes 33 ms a frame without a GPU.

### Outliers

t-SNE keeps ranks and not distances, and the clipping of large norms even moved a client with 30 times another's parameters onto that one's group.
So outliers are found before the layout, on the unclipped sketches, and drawn in a strip. An outlier is twice as far from its nearest client as that one is
from its third nearest. A global threshold was not tried, since it would flag every member of a noisy group. All pairs of 16,000 sketches would cost 260 GFLOP,
so only 512 candidates are compared with all.

| Candidates, for 20 planted outliers among 16,000 clients in 40 groups | Found | False |
|---|---|---|
| The farthest from a sample of 128 | 11 | 0 |
| Four batches, each of which joins the sample | 15 | 0 |
| Two of the batches drawn at random | 15 | 0 |
| **The farthest in four batches, and the eighth nearest client as a second reference** | 20 | 0 |

In the first, the members of small groups that the sample missed took up the candidates. The guess that this also explained the remaining five was wrong: their nearest
client was another outlier. The search costs 0.3 s of one core, in the layout's thread.

## An open page

A poll replaced a whole table whenever one age changed, and with it the focused link. Tables are now patched cell by cell, and the focus follows a link whose row moved.
Back lost the position because the browser restores it while the cards are empty, so the page does that itself and holds its height until they fill.
A typed date is one history entry. The first attempt asked whether the input had the focus, and still made three, because Chromium sends `change` while the focus moves between the month and the day.

## Keeping the event loop free

The fleet is read in steps of 256 clients with a pause between them, and the layout runs in a thread. A result is
cached for 30 times as long as it took, so each view costs at most about 3% of a core with any fleet size and any
number of open tabs, and a busy node refreshes less often. The lifetime is capped at 2 minutes: a node that was paused for a
minute during a computation would have kept the result for half an hour.

Latency of `/healthz` in a loop, as a probe of the event loop, on three nodes of a cluster with 12,000 clients and
18 syncs per second. The machine had a load average of 45 on 32 cores, which sets the baseline.

| | p99, ms | Maximum, ms |
|---|---|---|
| No dashboard | 10, 10, 15 | 12, 16, 25 |
| While every view is computed from a cold cache | 14, 17, 31 | 21, 28, 51 |

Neighbor age and turnover need two lineages from SQLite, so the fleet-wide quantiles come from 128 random clients
(0.3 to 0.4 s, mostly pauses). The metrics need them while nobody watches, so that loop
sleeps 30 times as long as each federation took; with 256 federations it would otherwise never rest.

With 120,000 clients the longest probe in a minute with an open dashboard was 76 ms and 63 ms in two runs of 0.2.0 at a load average of 45, and the cause was not found.
It did not recur with the outlier search added: 12 ms, and 55 ms with 16 concurrent requests to every route from cold caches. Peers declare a node dead after 500 ms.

## Browser

The page is plain modules with no build step. Elements are built from text nodes only, and the Content Security Policy
requires Trusted Types, so an assignment to `innerHTML` would throw. The token is sent as a header: a cookie that
authenticates would need CSRF protection on every admin route.

Session storage is per tab, so a new tab was signed out and a sign-out missed the others. Plain local storage leaves the
admin token on disk for good. Passing it over a `BroadcastChannel` fails when a phone freezes the other tab. So local
storage holds the token under a one-time pad, and a session cookie holds the pad: neither is of use alone, and the
`storage` event signs out every tab.

The page switched federations because an address without one meant "the first of the list". The first choice is now
written into the address, like the rest of the view's state.

## Capacity

In a trial the page showed the same health at 27 and at 834 syncs a second: it had rates, but no limit to compare them with.

| Option | Result |
|---|---|
| Estimate the highest possible rate | Rejected. It depends on the models' sizes and on which resource ends first, so the figure would often be wrong |
| Add the figures to the heartbeats | Rejected. Those run ten times a second between all nodes, for a page that is rarely open |
| **Each node samples itself, and the existing poll of the activity carries it** | Chosen. It needs no further request |

A full cache is normal, so its bar is red only if the latest uploads do not fit. CPU time is not measured by federation, since a round mixes them. The table shows each one's part of the uploads instead.

With 1,000 federations on three nodes that share three cores, the page was complete 1.0 s after its first request. `/v1/usage` took 18 to 38 ms for 197 KB, and the overview 4 ms for 83 KB.
The table has 15 rows and a search, and a banner names at most five federations.
