# Client tokens that renew

## The problem

`rotate` took one id and 1.4 s, so 4.7 hours for 12,000 stores, and each old token ended before its store had the new file. A running client failed 56 syncs after its file was replaced.
A mailed file stayed valid for ever.

## Who makes the token

| Option | Result |
|---|---|
| The node returns a new token in a sync | After a lost reply the client lacks it. So the old one must stay valid until the new one's first use, which needs two hashes for each client in checkpoints, backups and the archive |
| A hash chain, whose earlier links verify the later ones | No restore can lock a client out. But a copy of the client's state stays valid for ever, which defeats the purpose |
| **The client makes it, and saves it first** | Chosen. The ledger still has one hash, and after any doubt the client asks which of its tokens that is |

The token starts with the node's time, and the hash covers it. So a node knows the age of a presented token without a new field in any format, and the client's clock is never used.
One pending token is reused until a renewal succeeds. With a new one for each attempt, a bounded list could drop a token that a delayed request then commits.

## What a renewal must not change

The first design made a renewal a rotation. That was wrong twice.

- A rotation raises the credential's generation, which a revocation names as its precondition. A thief who renewed in a loop would have made every revocation a conflict. A renewal now keeps the generation.
- A rotation takes the present time, by which restores order changes. After a silent rollback, a renewal would have outranked the revocation that the rollback had lost. A renewal now adds 1 ms to the client's time.

## Restores

A backup can be older than the client's token. The client keeps 61 earlier tokens, presents all in one request, and at once replaces the one that is valid. At a lifetime of 30 days that covers 2.5 years.
Trying them one by one would cost a revoked client 61 read barriers in each call.

With an archive, the replaced tokens should not return at all. But a resumption reads every record of a chain, and a federation of 40,000 clients renews 2,700 tokens a day: a million objects a year.

| Option | Records a year | A replaced token returns after a restore from a file |
|---|---|---|
| One record for each renewal | About 970,000 | Never |
| None | 0 | Always, until the client's next request |
| **16 at once, and then one an hour** | At most 8,800, plus one for each 2,000 renewals in a wave | Only if it was replaced in the last hour. The continuous backup has it after a minute |

## Where the client keeps it

The credentials file may be read-only or managed by other software, so the tokens are in the state directory. But a client has always survived the loss of that directory, so a copy lies beside the
credentials file where that is possible. A replaced credentials file is read only between two calls. In the middle of one it would have skipped the check that the new token belongs to the same federation.

## A lost reply before a move

A client that has followed a move returns to the old cluster when the new one refuses its token, in case the location was mistyped. After a lost reply that refusal is normal, and the request
with all tokens then went to the old cluster. If that was removed, the client alternated between the two for ever. Now only the refusal of all its tokens changes the cluster.

## Under faults

`python -m faults run --access` kills clients at random lines of the library, with a lifetime of 2 s, while nodes fail. In one run of 14 faults, with skewed clocks and a restart from copies, 445 syncs completed
and 355 clients were killed. No client was locked out, and no node accepted an ended token. Three new named tokens were refused, which looked like a stale read barrier.
They had a lifetime of an hour, and the node's clock was hours ahead.

## Cost

`python -m benchmarks.access`, on three nodes that share three busy cores with the clients. CPU time is the sum over all nodes and their etcd.

| | Result |
|---|---|
| A status request with a renewed token | 0.7 ms of CPU. Without a lifetime it was 1.3 ms in the first, cold pass |
| The same with a renewal | 5.7 ms |
| Archive records for 2,000 renewals | 16 |
| `rotate` of 12,000 clients, with their files | 12.7 s |

At 5 ms each, 200,000 clients with a lifetime of 30 days take 67 s of CPU a day. Their first renewals take 1,000 s in all, within the interval of their syncs.
A renewal follows the response that has prompted it, and delays that call by two requests and two synced writes, or at most 5 s.
