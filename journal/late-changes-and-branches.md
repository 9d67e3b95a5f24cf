# Late changes, and which logged changes a restore repeats

Release 0.3.0 was right when each operator's command ran once, in order. Independent testers (models) showed many ways in which a repeated,
stalled or rehearsed command destroyed data or revived a token. They have three causes. Unless a result is given, an alternative below was
rejected on reasoning.

## A late request

Each record had a compare-and-set, but the handler filled in the expected value when it ran. That guards the few milliseconds between the handler
and the commit, and not the minutes that a request can wait in the socket of a paused node.

Now the sender reads the state before its first attempt, and names the history and the generation. The handler checks them, and its record names
the history too, so a node that is paused after the check is covered. A retry that finds its own result succeeds. Any other state is a 409.

| For callers that name nothing | Verdict |
|---|---|
| Require the parameters | No. Every program written for 0.3.0 would fail, and most would add the read just before each attempt, which protects nothing |
| A deadline in the request | No. It needs synchronized clocks, and a new parameter too |
| Refuse changes for a while after a pause | No. A slow disk or a full accept queue delays a request as well |
| Check that the connection is still open, after reading the state | Chosen. A caller that has moved on has closed it, and the kernel knows that even while the process is stopped. If it is open, the state that the record names existed while the caller waited |

The last one fails open behind a proxy that keeps its upstream connection, and in a partition that delays the FIN behind the request. [Further checks](bugs/plain-http-change-runs-late.md)
cover most of that. It also refuses a caller that half-closes after its request.

Three things showed only when I wrote out the retries:

- Revoking a revoked client committed nothing, so a delayed readmission still matched its generation. Every revocation is now a change.
- An erasure is two records, so its retry can find the generation 0, 1 or 2 ahead. My first idea was one credential time for the whole federation
  as the precondition. It cannot tell the request's own revocation from a readmission and a later revocation.
- A repeated `delete` finds no federation, and so had nothing to name. It names a history that no federation has.

An import is a history, so the same check covers its pages and its end. I did not add the hand-over's round to the activation: an import that the
history identifies has read the last page, unless its cluster was rolled back, and that case is refused separately.

**Cost.** One or two more reads for each command. Two concurrent changes of one client, or of the settings, now give one 409 instead of both succeeding.

## Branches

The log merged every entry of one origin by its time. But a rehearsal has the same origin as production, and federations of 0.2.0 have none.

Each restore now starts a branch, and so does the suspension of a move's source. The ledger, the export and each entry hold the list of ancestors.
A serving federation is compared only with its own branch, and with histories that its own cluster began later. So no rehearsal causes "ROLLED BACK".

`resume` has the harder question: is a sibling branch the last site of production, or a test?

| Rule | Verdict |
|---|---|
| Never repeat a sibling's changes | No. A second restore of one backup would undo the revocations since the first |
| The cluster id is the branch | No. A rehearsal and the move that follows it share a cluster. It remains the fallback for entries of 0.3.0 |
| A restore in the backup's own cluster keeps the branch | No. After a move, the old cluster is the natural one for a rehearsal |
| A sibling counts if it declared itself a replacement | Necessary, not sufficient: a rehearsal of a disaster uses `--replaces` too |
| And the original was not seen after it began, and it was not deleted in another cluster | Chosen at first, and [wrong](bugs/rehearsal-erasure-repeated-after-status.md): a rehearsal need not be followed by either |
| A sibling counts if it began in the cluster that served the federation until then, or if the operator names it | Chosen |
| Repeat a doubtful revocation, since it can be undone | No. It would lock out real stores because of a test, and a doubtful rotation has no safe half |

Doubtful changes are named, and `resume` refuses. With `--trust-credentials` they are left out, and the entry of that resume records the decision.

A change during the suspension is marked in the ledger, and outranks the log even on a slow clock. An enrollment is the opposite: it never replaces
a credential, so it gets the time 0 and yields. I first gave it 1, which would have outranked the revocations of 0.2.0, whose time is 0.

My first version logged the `move` event before every activation. The test of copied imports then failed: a second, refused activation outdated the
destination's entries. It is logged once.

### Entries of 0.2.0

They have a name and a workstation's time. One thing can be proven: a token is issued once, so if the backup has it, whatever follows its
entry in the same log follows the backup. Only that is repeated. Each log gets an id, the hash of its first entry, which its copies share. A change that
the clock puts clearly before the backup is ignored, and any other is named.

**Cost.** `resume` refuses in cases that 0.3.0 guessed right: a second restore in a cluster without `--replaces`, changes that 0.3.0 logged in another
cluster than the backup's, and 0.2.0's readmissions or changes through a second admin file. Each branch logs all credentials once.

### A change that no log has seen

This stays open in part. Take two runs: a backup, an optional revocation by HTTP, and the loss of the cluster. The backup and the logs are equal in both,
byte for byte. So `resume` must either refuse both or admit both.

| Way out | Why not |
|---|---|
| Take a change only from a caller that names its log or declines one | Every HTTP program of 0.3.0 fails until it adds the parameter. It then declines, and the two runs are equal again. Naming a log does not make a caller write it |
| Always demand `--trust-credentials` | It becomes a habit, and disables the checks that do know something |
| Nodes write a log of their own | It is lost with them. A copy elsewhere is a new feature |
| Rotate every token at a restore | Safe, but every store would need a new file by hand |

[A later fix](bugs/restore-undoes-unlogged-revocation.md) lets the nodes write to the administrators' logs, or record that they could not.

## Backups and versions

Comparing rounds or times cannot tell whether an old file is still needed: after a restore the new state has later rounds and fewer uploads. So the
backup compares the uploads. An old one may go if the new file has its bytes, it is erased, or the retention explains its absence and it is not the
client's latest. Otherwise the old file is kept. The age uses wall clocks, which never run slower than ledger time unless they are wrong, and then a file too many is kept
or a superseded upload is dropped early.

Versions are raised again at `resume`, to the highest of the node's clock, the workstation's, and every time and floor in the backup and the logs.
A floor that no clock has reached gets a margin of a million versions.

**Cost.** Each backup reads the file that it replaces. A resume writes every client's model once more: applying it took 0.11 s of CPU time for 120,000
clients, beside 0.20 s for the suspension (one run, in one process, without the checkpoint).

The backup file keeps its version. Its new fields have defaults and 0.3.0 skips them, so the releases can still exchange files. The change log has version 3.

## Leads that remain

- A node's memory stayed high after clients had reset responses of 280 MB. Pages are now far smaller. The growth was not traced.
- `suspend` of 60,000 clients once answered 503 on a healthy node. That failure is now a 504, which the command repeats.
- After an old retry, a client's status no longer has the sequence floor. The retry cannot be told from the client's next upload. Keeping the floor for ever would report
  a highest sequence of 10^12 to every client that continues its own. [A separate field](bugs/status-drops-floor-after-old-retry.md) now keeps it.
