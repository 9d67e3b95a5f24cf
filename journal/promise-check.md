# An independent check of the promises

The fault suite and the server were written from the same description, at the same time. This check starts again
from the documents: list what they promise, find what the suite's checker cannot see, and record that with a second
recorder that shares no code with fedkin.

## The promises, and what checks each

"Suite" is `faults/checker.py`. "Second" is `experiments/promise_check/check.py`. The numbers are
those of [docs/promises.md](../docs/promises.md).

| Promise | What the suite's checker misses | What the second checker adds |
|---|---|---|
| 1. An acknowledgement has a round id and follows the disk syncs | It tests the sync only if the faults include a real power loss. Any positive round id passes | Round ids follow real time, across clients |
| 2. Acknowledged uploads survive any f nodes | It reads back only what is retained, so with a retention of 60 s most uploads from the time of a fault are never read | A retention of 24 h: every upload of the run is read after the faults, and again after f nodes are destroyed |
| 2. Retention; a full disk deletes nothing | | Nothing |
| 3. One round id for each upload; other bytes conflict; an old retry displaces nothing | | The same checks, written again |
| 3. An upload is applied although the client disconnects | Its clients disconnect at a random time, so either result is legal | The whole body is sent, the connection is closed, and the upload must exist 5 s later |
| 4. Versions never go back; a version names one digest and lineage | It compares one client's responses only | The floor includes what other clients' lineages showed |
| 5. The lineage reproduces the model | It compares one projection, and uses the server's digest function | Every element of a quarter of the models, with digests from the `blake3` package |
| 5. Inputs were committed before they were served | It requires only that they were sent | Every listed input is downloaded at the end |
| 6. A refusal takes at most 5 s | **The time is reported, and no value fails.** Requests that were already waiting when the quorum was lost are left out | A limit of 5 s, including those requests |
| 6. A refused attempt is never applied | Refusals older than the retention are checked only through lineages and statuses | Each upload whose attempts were all refused must be `not_found` |
| 6. Uploads succeed with f nodes down | A sync fails only after 60 s | The same limit, and the latency for each fault |
| 7. A stale model needs `min_version`, and is at least that | It always states the newest version | Also 0, 1 and a version that does not exist; a stale answer outside a fault fails |
| 8. Only parameters leave a client | It inspects the library's requests, which is sufficient | Nothing |
| 9. No global model | | The same checks, written again |
| A rotated or revoked token stops working at once, and a new one works | Not checked | Every 3 s, then each client route on every node |
| New models exclude a revoked client | Not checked | Every sync that began after the revocation |
| A deleted federation's tokens stop working at once, and its name is never used again | Not checked | `check_deletion.py`: one deletion every 5 s, then a client route on every node and a second creation. It does not check that the disks are freed |
| A client cannot act as another, and the admin token cannot upload | Not checked under faults | Each client route |
| Errors have the documented statuses, `Retry-After` and headers | Only the error codes | Every response |
| A restart of all nodes recovers unattended; wall clocks have no effect | Through the checks above | Through the checks above |

## Method

`record.py` speaks raw HTTP from one process, so all its times are comparable. It sends 12 uploads a second with
retries, 4 that are never retried, and the reads, retries and token changes of the table. `check.py` prints how many
cases each check had, since a check with no case proves nothing. `mutate.py` breaks one response at a time: a lost
upload, a second round id, a refused upload that exists, an older version, a wrong blend, a stale sync, an accepted
old token and a late refusal. The checker reports all eight.

```sh
python experiments/promise_check/record.py admin.toml check.jsonl load 300 200000   # inject faults meanwhile
python experiments/promise_check/record.py admin.toml check.jsonl read-back
python experiments/promise_check/check.py check.jsonl faults.jsonl
```

## On one machine

Five nodes with TLS and 20,000 parameters, on a shared machine: two nodes paused, three paused, three killed, then two
wiped and left down. None of the checks failed in 7,250 requests. All 1,273 committed uploads were read back, the 80
refused ones did not exist, and the slowest answer without a quorum took 2.0 s.

## On separate machines

This section is about release 0.1.0.

One virtual machine with 8 cores for each node, and tunneled links, whose speed varies by up to a factor of 2. TLS,
200,000 parameters, one run each. Two of the five nodes had `worker_count = 0`. Other machines ran these commands
together, about 95 syncs a second, for 400 s on five nodes and 320 s on fifteen:

```sh
python experiments/promise_check/record.py admin.toml check.jsonl load 400 200000
python experiments/promise_check/check_deletion.py admin.toml deleted.jsonl 400
python -m faults load admin.toml HISTORY --parameter-count 200000 --neighbor-count 32 \
  --client-count 120 --syncs-per-s 12 --upload-retention-s 30 --duration-s 400 --read-back-delay-s 600
fedkin bench burst --admin-file admin.toml --clients 600 --upload-retention 20 --front-share 0 \
  --syncs 26800 --duration 400 --shard INDEX 4
```

| | 5 nodes, `f91e327` | 15 nodes, `81675b5` |
|---|---|---|
| Syncs | 34,008 | 28,125 |
| Lost uploads, second round ids, older versions, wrong blends | 0 | 0 |
| Uploads read back after f nodes were killed and wiped at once, under load | 5,303 of 5,303 | 4,921 of 4,921, with only `record.py` running |
| Longest answer to an upload without a quorum (target: 5 s) | 4.9 s | 3.0 s |
| Other failed checks | 6, the last two limits below | 0 |

The longest sync with a quorum, for which the target is 3 s. Each power loss, partition and pause included etcd's leader.

| Fault | 5 nodes | 15 nodes |
|---|---|---|
| Power loss of two nodes | 2.2 s | 0.9 s |
| f nodes cut off | **3.9 s** | 2.3 s |
| One-way partition of one node | 1.4 s | 1.2 s |
| One node paused, two paused | 1.6 s, 2.6 s | Not run |
| Clocks off by 5 hours | **29 s**, in the overload after four outages | 0.3 s |
| A wiped node | 1.4 s | 0.8 s |
| 7 adjacent nodes killed, then restarted | | 1.8 s, then **8.1 s** |

- **A restart of a majority under load is followed by overload,** because the caches are empty and all waiting clients
  return together. Five nodes with four outages in two minutes did not catch up between them: syncs took up to 121 s,
  outages included, and about 1,500 of the burst's models lacked over 10% of their neighbor weight. Fifteen nodes were back
  to normal about 5 s after they served again, with 735 such models and two syncs of 36 s.
- **After the loss of adjacent nodes** of fifteen, their slices must be decoded again. That and their return gave 405 such models.
- **An overloaded node refuses an upload, and a client that has disconnected never learns that.** 5 of 60 such uploads
  were not applied, all in that overload of five nodes. Only an acknowledgement shows that an upload is saved.
- **A node that is cut off can serve a stale model of a deleted federation** to that client's token, as it can to a
  [revoked one](../docs/threat-model.md#secrets). That happened once, on five nodes.

Two more tests ran on machines with 4 cores (3 in the 15-node cluster). For the first, two machines each ran
`python -m faults load` with 240 clients.

| Test | Target | Result | Commit |
|---|---|---|---|
| Nodes destroyed in the last second of a 30 s burst (`--syncs-per-s 45 --upload-retention-s 3600 --no-verify`) | Every upload is read back | 2 of 5: 2,617 of 2,617. 7 of 15: 2,563 of 2,563 | `e944bc2` |
| A wiped node of 5 with 12,000 stores, during `fedkin bench burst --front-share 0 --syncs 16000 --duration 240` | Repaired in 5 minutes | 240 s. All syncs completed, the longest in 1.6 s | `418ae67` |

Four loads ran together: both recorders, the deletions and a uniform burst of 67 syncs a second.

| Run | Faults, in order, 20 to 65 s apart |
|---|---|
| 5 nodes | The leader paused; power loss of two; two cut off; the leader unable to send, then to receive; power loss of three; a three-way partition; power loss of all; three paused; clock skew; two paused; one wiped |
| 15 nodes | Power loss of two; seven cut off; the leader unable to send; clock skew; seven adjacent nodes killed; eight paused; power loss of all; one wiped |

Leadership was moved to an affected node 4 s before each minority fault except the skew and the wipe. A power loss drops
unsynced writes, and those of two or three nodes were up to 3 s apart. After the repair, 15 s of load ran again. In its
last second f adjacent nodes were killed at once and wiped, and every upload of the second recorder was read back.

A fault counts as over when every node answers `/readyz`. That is stricter than the suite, which also waits for repair.

| | 5 nodes, `ebe9907` | 15 nodes, `ebe9907` | 5 nodes, `f91e327` | 15 nodes, `81675b5` |
|---|---|---|---|---|
| Cases of the second checker | 440,443 | 342,419 | 418,137 | 357,926 |
| Uploads read back, all that were committed | 5,379 | 4,999 | 5,303 | 4,921 |
| 1. No answer within 5 s without a quorum | **31** of 3,257 | 0 of 187 | 0 of 3,869 | 0 of 204 |
| 2. An old token accepted | **1** of 660 | **2** of 1,575 | 0 of 660 | 0 of 1,575 |
| 3. `not_found` for a deleted federation's token | **4** of 400 | **7** of 960 | 0 of 400 | 0 of 960 |
| 4. Not applied after a disconnect | **10** of 62 | 0 | **5** of 60 | 0 of 70 |
| 5. A stale model of a deleted federation | 0 | 0 | **1** of 400 | 0 of 960 |
| Violations in the suite's checker, and its syncs | 0 in 3,503 | 0 in 3,316 | 0 in 3,474 | 0 in 3,311 |
| Wrong answers in the burst, and its syncs | 0 in 23,115 | 0 in 21,440 | 0 in 26,800 | 0 in 21,440 |
| Of those syncs, failed and incomplete | 1,051 and 1,488 | 5 and 1,414 | 1,111 and 1,512 | 5 and 1,140 |

The first burst began after the first fault, because its start time had passed during the preload.

1. **Late answers.** A retry of a committed sync reads its model, and up to 96 reads queue for 4 slots in each process.
   After three nodes had restarted with empty caches, that queue was 20 s long. When a partition followed, nothing in it
   looked at the quorum, and requests waited for all 11 s of the partition. A waiting sync now checks the quorum every
   0.5 s and returns `outcome_unknown`. The longest answer in the repeat was a refusal after 4.9 s, so there is little slack.
2. **A receipt for an old token.** A retry of a plain upload was answered from the node's own replica, which on a node that is
   cut off still has the old credential. It now passes a read barrier first, as a sync always did. Without a quorum such a
   retry therefore gets `outcome_unknown` instead of its receipt.
3. **The wrong error.** A node that was behind authenticated the request, and found the deletion at its read barrier. It now
   returns `authentication_failed`, as documented.
4. **Not fixed: uploads of disconnected clients under overload.** In the repeat, all five came at most 10 s after an outage and
   while nodes were repairing. Four went to a node that was refusing requests at its limit of 256, and one to a node whose
   requests were timing out. The recorder does not read the answer, so the refusals are inferred from the other requests.
5. **Not fixed: a stale read after a deletion.** A node that is cut off cannot know of the deletion. Stale reads allow the
   same for revoked tokens. The check still reports it, because the operator guide says "at once".

`tests/server/test_isolated_retries.py` has the regression tests of 1 to 3. With `f91e327` reverted, three of its four
cases fail. The fourth checks that the administrator still gets `not_found`.

### The repeat on fifteen nodes

The server at `81675b5` is that of `f91e327`. With the same faults at the same offsets, no check failed. Two requests with an old
token got `outcome_unknown`, as many as got a receipt before. The count of cases includes both read-backs.

- The restart of seven adjacent nodes misses the target of 3 s in both runs: the longest sync took 6.3 s, then 8.1 s. While they
  were down it took 3.5 s, then 1.8 s. One run each cannot separate a change from noise.
- The longest answer without a quorum was 1.9 s while eight nodes were paused, and 3.0 s on the seven that were cut off.
- At the power loss of all, five of the burst's syncs failed and two took 36 s. All others took under 18 s, and the two were not explained.
- The last step was started late by mistake. Its burst did not run, and the seven nodes were killed 7 s into the second recorder's
  15 s. All 4,921 uploads were read back. The step was then run as described on a new cluster, with the burst: 235 of 235 uploads
  were read back, and none of 18,762 cases failed.

A review of `f91e327` found three paths that still answer from the node's own replica, with no read barrier. None changes state.
On a node that has missed a revocation, the old token can learn:

| Request | Answer | Evidence |
|---|---|---|
| A used sequence with other bytes | `sequence_conflict`, with the saved upload's digest | Reproduced with a valid token on one of three nodes, the others killed |
| A retry of a committed sync | `outcome_unknown`, with the round id in its message | The same |
| A retry of a plain upload that the node applies while the retry waits for a slot | The receipt | From reading the second `_find_receipt` in `SyncService._ingest` |

The recorder sends no conflicting bytes with an old token, so its check does not cover the first.

### Overload after a restart

The largest problem breaks no safety promise. When a majority of five nodes restarts under load, the backlog of 25 s arrives
while every cache is empty. Clients give up on slow attempts and retry elsewhere, each retry of a committed sync recomputes its
model, and those reads fill the admission limit. In the first run the requests that timed out were almost all on the two nodes without
workers. The next outage came 15 to 20 s later each time, so the time to recover from a single one was not measured. After
the last, the median was below 1 s again in 20 s. Fifteen nodes, all with workers, needed about 5 s after a power loss of all.
Not tried: a deadline for the queue of reads, and dropping the reads of clients that have disconnected.

### Not checked here

Full, slow and corrupt disks, old disks, expiry in the second recorder, and a power loss of only a majority of fifteen nodes.
The long suite covers the disks and expiry on one machine.

## The rebuilt system (0.2.0)

The sync path, the encoding, moves, erasure and conditional reads were new, and the check was again done without
having written them. [A later entry](release-check.md#release-030-on-separate-machines) has the load and the last results.

### What the recorder gained

| New check | How |
|---|---|
| 5, both encodings, bit for bit | `uploads.py` blends a quarter of the models from the text of docs/api.md alone. It matched on the first attempt, so that text is sufficient |
| 10 | No omitted weight, and a new version needs a new upload unless an input was erased |
| 304 and `Fedkin-Digest` | Reads send the current or the previous entity tag, also with old tokens. Half of all uploads send their digest |
| Erasure | One client every 12 s. No later model lists it, and its uploads are gone |
| A move, an upgrade | One history spans both clusters, or both releases |

### Found by reading

Each has a test that failed before `e966bb5`.

| Fault | Fix |
|---|---|
| An erasure rebuilt every federation's index on every node at once (0.44 s of CPU for 120,000 profiles), and started a repair scan, so no node was ready | Only that client's row and the caches change |
| A node with a full disk answered `/readyz` with 200, although it counts as failed | Readiness is the state that `cluster status` shows |
| A node with a quorum answered with a stale model if the current one was slow to load, against promise 7 | Only a failed read barrier allows a stale model |
| An upload whose body was still arriving entered another federation that had been restored under the same name | The caller carries the federation's import position |

### Found on separate machines

**Reads of pending models never drained.** In the first run (`f8f33d9`) the burst of 120 s had not ended after 490 s. A client that
has lost its answer reads its model. After an outage no node has it cached, and its 33 inputs are displaced, so a node loaded 66 slices
for each read that it served. Retries on other nodes repeated the blend, the loaded slices expired after 5 s, and a blend gave up after 8 s. One node served 678 reads
and refused 9,008. Two changes, in `e157077`:

- One node owns each model's recomputation, so retries share it, and an abandoned one ends in a cache that the next retry finds.
- Each miss extends the lifetime of displaced and loaded slices by 10 ms, up to 60 s. An upload is an input of about 33 models of its
  period, so it is then loaded once. A fixed 30 s, as in 0.1.0, would grow every node's memory in each burst.

| | `f8f33d9`, 5 and 9 nodes | `32a67b6`, 5 and 9 nodes |
|---|---|---|
| The recorders' syncs that failed or took 60 s beyond the outages | 10 of 4,809 and 349 of 2,802 | 0 and 0 |
| The burst | Not finished | All 22,000 syncs, the longest in 310 s and 225 s |

The gain of each change alone was not measured, and the second run also had two other fixes: the erasure above, and a heartbeat that peers
rejected during a repair scan (`4bc117e`), which each erasure had triggered. Its burst lasted all 330 s instead of the first 120.

The last runs were at `246d4e7` for the faults and `cdb7e95` for the upgrade and the move. The checker had 689,751 and 665,705 cases on five and
nine nodes, and noticed all ten mutations of `mutate.py`. The burst's longest sync fell to 197 s and 136 s, with the new peer transport.
That is still far from 3 s. Five nodes used 76 ms of CPU for each of the burst's syncs, counting the recorders, repairs and a purge after each of 65 deletions. I suspect, and did not test,
that small federations also cost the large one its turns: they alternate round by round, whatever their queues.

### Found by the fault suite

[fault-testing.md](fault-testing.md#the-rebuilt-system-020) has three more: an audit that never ended, a client that slept after an outage,
and a false report of lost uploads.

### Mistakes in the check

- The first run destroyed f nodes at a fixed time, while f wiped ones were still repairing. That exceeds the promise, so its read-back
  means nothing. The last step now waits for `/readyz`.
- A partition began 3.5 s after its recorded time, which looked like 3 commits without a quorum and 19 late refusals. The times are now measured.
- In the move, 14 uploads "committed without a quorum" while the source was down. All had gone to the destination.
- A complete upload followed by a disconnect was missing 10 times in the first run and twice in the second. Those that I looked at
  had a declined handshake, or came while nodes refused uploads. The recorder could not see a refusal. It now sends the body after `100 Continue`, and a new test
  covers a client that is gone before the node reads. That test showed one real gap: with TLS, the HTTP library drops a request
  that arrives together with the connection's close, before the node sees it. Bodies of 52 bytes were dropped, and none of 8 KB or more.
  Granian has no setting for half-closed connections, so this is not fixed.
- Twice a machine of the nine was lost to the run by its host. The first time it was the fifth failure, so that read-back is void. The second time
  one wipe was cancelled and the machine replaced, which ran `4b87df2`.

### Fuzzing

No fault was found. `tests/fuzz` has the tests; these runs used more seeds.

| Input | Amount | Required |
|---|---|---|
| Mutated uploads in the rounds of valid ones, both encodings, three rules | 154 federations, 14,784 mutated uploads | Every valid sync succeeds at once, and every model is finite and reproducible |
| Peer requests with one or two changed fields, to a running node | 48,000 | The node runs, and later models pass the audit |
| Mutated frames on real connections, with and without TLS | 4,000 connections | Other calls succeed, and no thread stays |

## The last runs of release 0.2.0

Each node had a virtual machine with 4 cores, TLS and tunneled links. Their speed varies by a factor of 2, and their hosts took up to 38% of the
CPU time. One more machine ran these together, about 100 syncs a second with fronts of 600, one run each:

```sh
python experiments/promise_check/record.py admin.toml float32.jsonl load 330 100000 float32
python experiments/promise_check/record.py admin.toml int8.jsonl load 330 200000 int8
python experiments/promise_check/check_deletion.py admin.toml deleted.jsonl 325
fedkin bench burst --admin-file admin.toml --encoding int8 --clients 6000 --upload-retention 20 --timeout 90 \
  --syncs 22000 --duration 330 --front-share 0.109
```

| Run | Events, in order |
|---|---|
| Faults, 330 s | f nodes paused; f cut off; one unable to send; power loss of f; a majority paused; a three-way partition; power loss of all; f wiped. All but the wipe last 12 to 22 s, and all begin within 215 s |
| Upgrade, 200 s | On 0.1.0 one node killed; all stopped and started as 0.2.0; f killed; f wiped. Only the float32 recorder, and a burst of 8,000 syncs by 1,500 clients after the upgrade |
| Move, 170 s | Three federations move from 5 nodes to 9, while one node and then all nodes of each cluster are killed. No deletions, and a burst of 11,333 syncs |

Each run ends the same way. Once all nodes are ready, f of them are killed and wiped at once under load, and every upload is read back.

| Run | Nodes | Uploads read back | Failed checks | Longest answer without a quorum | The burst | Its p50, p99 and maximum, outages included |
|---|---|---|---|---|---|---|
| Faults | 5 | All 7,820 | 0 | 2.5 s | float32, 1,500 clients | 4.5 s, 132 s, 197 s |
| Faults | 9 | All 8,425 | 0 | 2.7 s | int8 | 0.4 s, 55 s, 136 s |
| Upgrade | 5 | All 3,108 | 0 | | float32 | 0.8 s, 16 s, 29 s |
| Upgrade | 9 | All 3,195 | 0 | | int8 | 0.2 s, 1.8 s, 2.3 s |
| Move | 5 to 9 | All 5,613 | 0 | | int8 | 0.8 s, 57 s, 86 s |

Every sync of the bursts completed. This load is close to what these machines serve with f nodes down, so a backlog from one fault
lasts into the next. With a quorum, the recorders' longest syncs took 11 s while f nodes were paused, 6 s while they were cut off, 5 s after their power loss,
and 29 s after the wipe that followed the power loss of all. [performance.md](../docs/performance.md) has single failures.

Two kinds of request are left out of the failed checks. In the nine-node run one machine disappeared after 126 s and took the place of a wiped one, and
332 uploads that were sent to it got no answer. In the move, 14 uploads were committed by the destination while the source was down.

## The grid (0.3.0)

The sync path, the HTTP server, the gRPC client, the segments and the restore were new, and the check was again done without having written them.
The commands in the sections above are those of their commits. Today's are:

```sh
python -m experiments.promise_check.run_local faults DIRECTORY --node-count 15   # or upgrade, move, restore, outage
python -m experiments.promise_check.run_local outage DIRECTORY --duration-s 50 --recorders expiring --defect refuse_late
python -m experiments.promise_check.mutate DIRECTORY...

# For a cluster elsewhere: inject faults during `load`, and describe them in run/faults.jsonl as in history.py.
python -m experiments.promise_check.record load run/int8.jsonl admin.toml --encoding int8 --duration-s 400
python -m experiments.promise_check.record read-back run/int8.jsonl admin.toml
python -m experiments.promise_check.check run
```

### What the last check could not see

It now has 60 checks. Those on HTTP import nothing from fedkin.

| Promise | The gap | Now |
|---|---|---|
| 1 | Segments are written with direct I/O, which both simulated power losses keep even without a sync. A node with no sync of its segments **passed** | With `--loop-disks --defect use_buffered_io`, the correct node passes all faults, and the one without syncs loses 905 of 1,550 uploads |
| 2, retention | Nothing expired | One federation keeps uploads for 15 or 20 s. Only an old one that is neither a latest nor an input of a current model may be gone. Every lineage is read back |
| 3, disconnects | The new server answers after the client's closure alert. The recorder took that for a failed connection, so the check had **no case** | A blocking socket, closed without the alert |
| 6 and 7 | Only a lost majority counted as "without a quorum" | Also each node of a minority that is cut off: no receipt, no unlabeled read, an answer within 5 s, and no stale read after 60 s |
| 8 | Not checked | `record_library.py` runs the real library, and copies what it passes to TLS and every address that it connects to. Only known routes and headers pass, and a body must hold the caller's parameters and nothing else |
| 9 | Only version 0, which was all zeros | `/initial-model` throughout, and nine tenths of each model's weight stay in its client's group |
| 10 | It called the product's function, and the neighbor count in the weights comes from the node | The bits are read as docs/api.md says. One federation uses `fedamp`, under which the checker knows that there are 32 neighbors |
| A restore | Not checked | The lost cluster's events and those that the backup keeps must each be a valid history. Every version rises, revoked tokens stay revoked, and the report lists each lost upload |

I first required 32 neighbors under the default rule too. It chose fewer in 139 of 1,822 models, mostly a client's first, with weights near its
cutoff. 34 had one neighbor, apparently a copy of their own upload: the generator took offsets from a CRC, whose collisions repeat. It now uses BLAKE3.

### Planted faults

`mutate.py` changes one response of a saved history for each check. `defects.py` runs real nodes or clients with one defect, on five nodes:

| Promise | Defect | Failed cases of its check |
|---|---|---|
| 1 | Segments are not synced | 905 of 1,550 uploads are not read back |
| 2 | Only f nodes write their fragments | 762 of 762 |
| 2 | Expiry ignores latest uploads and inputs | 144 of 316 expired too early |
| 3 | No deduplication | 6,036 of 37,505 have a second round id or digest |
| 4 | Two versions share a number | 975 of 2,779 |
| 5 | The blend ignores the weights | 412 of 412 |
| 6 | A refusal waits 5 s | 40 of 138 |
| 6 | A refusal follows the commit | 18 of 59 refused uploads exist |
| 7 | A read goes on after a failed barrier | 13 of 13 |
| 8 | The library sends a sample count | 623 of 698 requests |
| 9 | The initial parameters change | 22 of 50 |
| 10 | The last neighbor is dropped, and the weights are rescaled | 698 of 703 by the count, and 506 of 506 by `fedamp` |
| 10 | The rule is asked for one neighbor less | 700 of 700 by `fedamp`, and **none** by the count |

### On separate machines

Five nodes had 4 cores each and fifteen had 3, with TLS and tunneled links, whose speed varies by a factor of 2. One run each. Each cluster had two more machines:

- Three HTTP recorders (`float32` with 40,000 parameters, `int8` with 100,000, and the one with short retention), each with about 20 uploads a second and fronts of 120,
  and twelve clients of the library.
- `fedkin bench burst` at 67 syncs a second with fronts of 600, 200,000 parameters and 2,000 clients in `int8`. Runs A and C had 4,000 clients on fifteen nodes, in `float32`,
  and run A had 4,000 on five. Run B used the generator and the library of 0.2.0.

The two minorities of fifteen each include all three holders of two slices. Every run ends with a power loss and a wipe of f nodes, which stay down,
and then reads everything back. Only in run A was that under load.

| Run | Commit | Events, in order |
|---|---|---|
| A, 405 s | `e017fae` | f paused; f cut off for 70 s; power loss of f; a majority paused; a three-way partition; f unable to send; a majority crashed, then all; f wiped |
| B, 150 s | `2098167`, then `e017fae` | Power loss of f; the others stopped; all started as 0.3.0; each cluster's federations move to the other; power loss of all |
| C, 195 s | `78dbee0` with the change of `4bfd6bb` | f cut off for 70 s; backups; power loss of all; a restore on new disks |
| D, 175 s | The same | Moves in both directions, with a power loss of f; a majority paused; power loss of all; f wiped |

| Run | Nodes | Cases | Uploads read back | Failed | Longest answer without a quorum | Longest sync while f were cut off | The burst's p99 and maximum, outages included |
|---|---|---|---|---|---|---|---|
| A | 5 | 2,378,089 | 15,466 | 0 | 2.9 s | 4.3 s | 44 s, 66 s |
| A | 15 | 2,079,831 | **Void** | **358**, and the read-back | 3.7 s | **114 s** | Its generator died |
| B | 5 to 15 | 825,559 | 5,686 | 0 | | | 42 s, 54 s |
| B | 15 to 5 | 806,319 | 5,293 | 0 | | | 49 s, 61 s |
| C | 5 | 1,393,123 | 6,262 | **1** | 2.5 s | 4.2 s | 1.4 s, 1.9 s before the loss |
| C | 15 | 1,300,235 | 5,462 | **1** | 3.1 s | 23 s | Stopped at the loss, without a report |
| D | 5 to 15 | 1,032,340 | 6,872 | 0 | 3.5 s | | 14 s, 45 s |
| D | 15 to 5 | 1,038,745 | 7,265 | 0 | 0.5 s | | 34 s, 91 s |

No burst that finished had a wrong answer or a failed sync. In run B the moves from five nodes ended only after the load, and those of the bursts' federations did not end.

1. **One federation's missing inputs blocked all others** (run A, fifteen nodes; fixed in `4bfd6bb`). With all holders of two slices cut off, one node decodes every input.
   Uploads were saved, but 358 of 9,252 requests took over 60 s with a quorum. All federations shared one backlog, newest first, so the 22 MB that a recorder needed waited behind
   the burst's 3.2 GB. Each batch also had only the five uploads that fit the largest model, and a wiped node copied 60 small ones a second.
   Federations now take turns, and a batch is filled by bytes. The longest sync fell from 114 s to 23 s, and the median from 102 s to 1.4 s. I did not measure the two changes alone,
   and run A had a pause 13 s before the partition, which run C had not. **The large federation still waits** for its own inputs, which one node must decode; I have no figure for that.
2. **The restore report missed a lost upload** (run C; fixed in `a133ea0`). A client had skipped a sequence, and used it after the backup. The report only listed sequences above the
   backup's highest. It now lists the skipped ranges too. The library never uploads out of order.
3. **Fuzzing.** The store and blend frames, segments and ledger records had tests. The gRPC client, heartbeats and segments of format version 1 now have them too. In 30,000 mutations of
   etcd's bytes, a SETTINGS frame with a partial setting raised `struct.error`; it now closes the connection with that cause. Replies to store and blend frames have a fixed size, and are not fuzzed.

### Mistakes in the check

- Run A wiped f nodes at a fixed time again, as in the last release, while the f wiped before were still repairing. On fifteen nodes that left one whole disk, and 7,564 of 10,998 uploads were unreadable. That is
  beyond promise 2. On five the one whole disk had everything. Runs B to D waited for `/readyz`. So fifteen separate machines have no valid run of the three-way and one-way partitions with a read-back.
- The recorder took a revocation for done although the destination of a move had refused it with 409, and then reported the old token. It now repeats the request, and only an acknowledged one counts.

### The repeat after the last fixes

`run_local` at `59e7eb8`, on one shared machine with TLS, 20,000 parameters and `--writes-per-s 6` (4 on fifteen nodes). It has kills, pauses and wipes, but no partitions, power losses or burst generator.
No check failed. At `a133ea0`, `mutate` planted a fault for each of the 60 checks, and each check found its own.

| Scenario | Nodes | Cases | Uploads read back |
|---|---|---|---|
| `faults` | 5; 15 | 821,786; 1,032,014 | 5,030; 5,761 |
| `upgrade` from `2098167` | 5; 15 | 488,012; 336,984 | 3,582; 2,911 |
| `move` | 5 to 5 | 469,582 | 3,565 |
| `restore` | 5 | 506,468 | 2,879 |

While 7 of 15 nodes were killed, with all holders of two slices, the longest sync took 23 s.

A review of the checker's corrections found two that had weakened it. The recorder skipped any admin change that a new cluster answered with "does not exist", also after the restore.
And under the default rule a model without any neighbor passed, since a sole weight of 1.0 has the count 0. Both have a check and a mutation again. The runs above preceded them,
and their histories were not kept; the fault suite and the burst generator had the second check throughout.

Longer fuzzing found nothing in 3,000 histories of mutated ledger records, or in 20,000 mutations each of peer requests, etcd's bytes and both segment formats. For 7 of 20,000 mutated log entries,
`decode_entry` raised `RecursionError` instead of the documented `ValueError`. That is not changed: only nodes write entries, and a node stops at an undecodable one either way.

## Recorded runs at `f70414e`

An independent tester (a model) ran both encodings, with up to three clusters on five cores. The checker had no planted faults.
A bug in the recorder ended all but the five-node run before the final wipe and read-back.

| Nodes | Faults | Requests | Result |
|---|---|---|---|
| 5 | 37 | 30,918 | Void for library uploads and erasures: the recorder's hook was outdated, and it counted refused erasures as done |
| 3 | 24 | 11,544 | No wrong answer. Nodes logged tracebacks that are not JSON |
| 7 | 35 | 10,513 | The same |
| 15 | 11 | 2,741 | No wrong answer. Six library calls took over 3 s, and four uploads got 504 on a healthy node. Not traced |
| 1 | 14 | 11,769 | 23 second versions of an upload. The two that were read arose on a full disk, as promise 10 allows |

On five nodes, an erased and readmitted client's first upload into an earlier gap got `sequence_conflict` with the cause "63 later ranges were skipped",
although the erasure had closed the gap. That message is [fixed](bugs/erased-sequence-names-wrong-cause.md). The guess that an applied upload gets the same answer was wrong in a trial: it gets 200.

## Recorded runs at `434db60`

An independent tester (a model) ran up to three clusters on six shared cores, with HTTP clients, the library, revocations, rotations, erasures, audits and backups.
Faults were drawn from kills, pauses, partitions, wipes, crashes during a start, and restarts from old or live copies. Each run ended by wiping f nodes and reading everything back.
Sixteen violations were planted in the first record, one at a time, and the checker reported each. None was planted for its rules across restores.

| Nodes | Also | Faults | Requests | Result |
|---|---|---|---|---|
| 3 | Deleted federations | 21 | 28,991 | No loss. The false cause for an erased gap, as above and in most runs below |
| 5 | TLS, short retention | 21 | 26,960 | Nothing new |
| 3; 5 | Restores of all nodes from copies | 10; 13 | 18,483; 11,826 | Undone revocations, rotations and erasures: [the log was not listed](bugs/status-log-is-not-listed.md). Otherwise void for tokens, since the recorder then passed `--trust-credentials` |
| 3 | `restore --replace` | 23 | 13,176 | [401 for a valid token](bugs/valid-token-rejected-after-replace.md). Thirteen other reports were the checker's: it took a stale read of the replaced federation for the restored one |
| 3 | Power cuts, frozen disks, a small cache | 34 | 21,450 | Nothing new |
| 5 | Faults of 80 s, short retention. Nodes that started late may have run `97fafb9` | 38 | 36,358 | `audit uploads` passed twice with a node down. A node logged one unretrieved `ConnectionResetError`, not traced |
| 3 | Both kinds of restore, with a listed log | 16 | 9,713 | Nothing new |
| 5 | Power cuts and copies, often with a majority down | 46 | 15,582 | One report was the checker's: a conflict below 70 skipped ranges |
| 3 | `restore --replace` during faults | 34 | 18,917 | [An undone revocation](bugs/revocation-during-replace-is-undone.md). One `audit model` failed on an erased or expired input, not traced |
| 5 | Restores from copies, short retention | 24 | 17,407 | No wrong answer. Twice `resume` refused because of "a caller without a change log", although the log was on the nodes' machine. Not traced |

The audit was right to pass, since the remaining copies survived f further losses. The manual had said that it always fails while a node is down.
A few syncs on healthy nodes got `model_pending`. Those that were read followed a deletion, or were retries with `Fedkin-Digest`.

## Release 0.4.0

An independent tester (a model) ran `af461f8`, one cluster at a time, on 14 shared cores of a machine whose load average was 31 to 153. Each run had both encodings, HTTP clients, the library,
revocations and erasures, and ended by wiping f nodes and reading everything back. Two checkers without common code read each record; the second has no timing rules. No run was void.
Neither checker found a lost upload or a wrong answer, and `audit uploads` passed each time.

| Nodes | Also | Faults | Requests | Result |
|---|---|---|---|---|
| 5 | TLS, deleted federations, one restart of all nodes from copies | 9 | 16,413 | Both passed |
| 3 | Short retention, full disks, I/O errors, a power cut | 12 | 29,060 | The first failed for 16 error lines in the logs, each during an injected disk fault on that node. The second passed |
| 15 | Partitions, kills, pauses, read errors, a stopped majority | 15 | 6,379 | The first **failed on timing**, and for 16 error lines after injected read errors. The second passed |
| 15 | A shorter control with stops, brief pauses and cut peer ports, often of a majority | 11 | 3,638 | Both passed |

In the first run on 15 nodes, 21 errors took 5.3 to 7.9 s: two refusals (6.8 and 7.9 s), four `outcome_unknown` and 15 `model_pending`. So this run missed the 5 s of promise 6. All fell within about 30 s in which six or more nodes
were stopped or starting, 19 of them with a failed majority. Seven wiped nodes took 57 s to become ready, against the checker's 45 s.
The load average was 87 to 153. In the control, at 31 to 45, the slowest of 322 refusals took 2.5 s, and the wiped nodes 37 s. So overload is the likely cause, but the control had other faults and does not prove it.

Five violations were planted in copies of the first record: a lost upload, a second round id, an applied refusal, a lower version and a removed neighbor. Both checkers reported each.

For promise 8, a relay captured 34 requests of `Client` and `TorchAdapter` to one node without TLS, in both encodings and with two retries. They held only the protocol's headers and the federation's tensors,
including running statistics: no metadata, counter or excluded layer. Not checked: the JAX adapter, the store agent, clock skew, moves and restores from a backup.

## Shared rounds, ledger columns and sealed history

An independent tester (a model) ran up to four clusters beside tests and compilations on three cores, at a load average of 100 to 230 on 32 cores. The first three rows are of `f7c325fe`, the others of `f6f94cf4`.
No run showed a lost upload, a second round id, an applied refusal, a lower version or a wrong blend. The last three had the cores nearly to themselves, and no late sync.

"Four federations" are three recorded ones, with both encodings, three sizes and two rules, and the one with rollbacks. Their faults were kills, pauses, partitions, power cuts, and old and empty disks,
alone and combined with others. "Sealed" means every 32 rows. Before, only `damage_history` made a node seal, and only one federation had the full checker. The suite's run `shared` now has both.

| Nodes | Load | Faults | Syncs | Result |
|---|---|---|---|---|
| 3 | One federation, every episode | 73 | 8,693 | No violation. 26 late syncs, the longest refusal 3.9 s |
| 5 | Four federations | | | Void: the tester's script could not start its client processes |
| 5 | Four federations | 55 | 36,395 | **Failed**: one model without neighbors (below), and nine errors from healthy nodes within 4 s after a power cut of the majority. 194 refusals and 202 audited copies were right |
| 3 | Four federations, sealed | 14 | 14,322 | **Failed on timing**: 40 syncs of one federation took over 15 s. 105 refusals and 111 copies were right |
| 3 | Three federations, sealed | 14 | 2,823 | **Failed on timing**: 17 syncs over 15 s. The command also failed because its first version took the other federations' late syncs for violations |
| 5 to 5 | `move` | | | Void: the recorder failed (below), and the load ended before the last fault |
| 5 | `restore` | | | Void in the same way |
| 3 | Resized from one node before the run | 20 | 2,509 | Passed |
| 3 | Beside 1,500 noisy clients | 20 | 2,728 | The recorded federation passed. The run **failed**, since the noisy one had no recent upload at its end (below) |
| 3 | Three federations, sealed, a short check of the command | 3 | 475 | Passed |

**The model without neighbors was the rule's choice.** The workload takes each upload's noise from one of 65,536 offsets, by a CRC. Two clients of a group of four each drew the offset of the other's latest upload at once.
A replay of the recorded uploads through `Attention`, without a server and with those two selections concurrent, gives the third client the weight 1.0 at the same upload, and three neighbors at its next one, as in the run.
With the two selections in sequence it does not. So no node dropped a neighbor, and the check's premise, that a client with an alike neighbor keeps one, fails for near copies. It was 1 of 5,202 models. Neither the check nor the rule was changed.

**The slow syncs were probably the recorder's.** Of the 40, 36 began after the last fault. In those 100 s the federation whose recorder shares its process with the audits and the rollbacks had a median of 2.6 s and a maximum of 22 s.
The two with their own processes had 0.2 and 0.7 s, and at most 7 s. The five listed of the 17 ended within one millisecond, after a power cut. A control on idle cores was not run.

**The library's recorder cannot read a difference.** It failed on an upload body that was not safetensors. On starved cores a client can take loopback for a slow link, and then sends differences, which is the likely cause.
`experiments/promise_check` neither decodes those nor permits their headers. That is not fixed, so moves and restores of the new history have no independent check.

**A federation at its storage limit made no progress.** The noisy one had exactly its 8 MiB, 6.1 MB of them latest uploads, and 9,141 recent refusals with a retention of 5 s. If the rest were inputs of current models,
nothing can expire until the limit is raised, since only an upload releases them. That was not traced.

**Planted defects.** `test_broken_servers.py` and `test_checker.py` passed 129 of 130 cases. In the other, the node could not start after the power cut, with `EIO`. A fault run had just created a mount namespace, which keeps the failed file system mounted.
The test now copies the image first, as `test_power_loss.py` does, and detects the defect.

**The lists of permitted fields.** `Fedkin-Base-Version` is [no longer in them](rollback.md#refusing-replaced-training). `faults/proxy.py` also permits `Fedkin-Base`, `Range` and `shape`, which name only what the server has sent.
It refuses differences with 415, so no fault run checks their content. Not run: 7 or more nodes, zones, large models, upgrades, extensions, access, site loss, and faults during a resize.

## The storage limit and differences

This follows up the failed `overload` stage and the void `transfers` stage above, at `315557d2`. Up to four clusters shared eight cores. No limit, timing, workload or seed of a stage was changed. `site-loss` was not run.

| Run | Code | Result |
|---|---|---|
| `overload` | Unchanged | **Failed** as before: the noisy federation had no recent upload |
| Its noisy clients alone, one node, no faults | Unchanged | Stalled after 2,457 uploads. The 2,048 stored ones were exactly 1,094 latest uploads and 954 superseded inputs of current models |
| The same on three nodes | Fixed | Uploads continued, with pauses: 2,048 after 6 s, 2,379 after 30 s and 3,030 after 54 s |
| `overload` | Fixed | No violation in 2,557 syncs and 20 faults, 2 late syncs. The noisy federation had only **one** recent upload |
| `move`, 5 to 5 nodes | New recorder | Passed: 660,002 cases, 4,064 library bodies, one of them a difference |
| `restore`, 5 nodes | New recorder | **Failed** in 1 of 618,270 cases (below). 2,700 library bodies, one of them a difference |
| `overload`, repeated | Fixed | No violation in 2,475 syncs and 20 faults, 3 late syncs. The noisy federation had 141 recent uploads |
| `restore`, repeated | Fixed | Passed: 691,228 cases, without a difference |

**The stall was the product's.** Only an upload releases the inputs of a current model, and the limit refused every upload. That is the [deadlock of a full cluster](bugs/pinned-inputs-keep-cluster-full.md),
whose fix watched the disks alone. The ledger's enforcement is not the cause, since each node already refused at the same count. Models with old inputs are now rebuilt for a federation at its limit too.
The alternative was to leave the stall to the operator, as the manual did. The fix extends one exception of promise 10, a second version for an upload, from a full cluster to a full federation.
One node rebuilds one model at a time, about 90 a second here, after 12 s with a quorum. Faults interrupt that, and a restart resets a node's count of recent uploads, so the stage can still fail.

**The recorder failed on a difference.** Its error, invalid UTF-8 at index 1 of the header, matches the Zstandard magic number, and two of the three new runs had a difference on loopback.
It now decodes them from the specification, without fedkin's code, joins resumed bodies, and checks the result like a plain body. Declining needs a proxy, which this recorder lacks.
The checker permits the documented headers and the route of [slow links](../docs/api.md#slow-links), which the library has sent since it has that feature. No run had a resumed body or an `int8` difference; a test covers the latter.

**Delays of the server or the CPU count as a slow link.** One transfer of at least 24 KiB that takes 0.1 s or more, below 1.25 MB/s, suffices. An upload's time excludes twice the wait for `100 Continue`, and `Server-Timing`,
which starts after the node has read the body. With 80 KB on loopback, a pause of 0.2 s of the nodes before they read it gave 324 KB/s, and one of the client after it sent it 412 KB/s.
The next fast transfer of that size corrects the estimate. Differences below 24 KiB are not measured, so a client whose parameters hardly change keeps it. Differences are lossless, and this is not changed.

**The failure in `restore`** was a 503 from a healthy node. The recorder repeated one erasure on two nodes, 7 ms apart, and the ledger rejected one record since its predecessor had changed. Its retries succeeded.
Neither the server nor the check was changed.

**`Fedkin-Min-Version` on every upload** (`eb686199`) refused no upload that must be accepted. A restore raises each version above any earlier one, and a floor of 0 matters only after a rollback, which the status then shows.
A new test syncs after two restores of an old backup, with a rollback before it, after it or never, from a running client, a restarted one and an empty state directory.

## Three of these findings, fixed later

- **A pause is no slow link.** A pause of either process lengthens one upload as a slow link does, but only the link does so again. So a slow upload counts once the next one is slow too,
  at the higher of both rates, or if the download is slow, whose arrival times exclude a pause. The unconfirmed rate is kept for the next process. A link that is slow only upward costs one more plain upload.
  Timing the body's parts on the node was not built: a buffering proxy hides them, and it adds work to every upload. Two paused uploads in a row still look like a slow link.
- **Concurrent erasures.** The node now continues if another revocation or erasure came first and the client has no new data.
- **`restore --from-archive` ignored `--previous` and `--origin`** if the cluster had an unresumed restore of another backup, and reported success. The command took any such restore for its own.
  Now the node compares the chosen backup with the federation's source.
