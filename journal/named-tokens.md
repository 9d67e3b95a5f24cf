# Named tokens

## The problem

A trial as an operator found one credential for everything. To see which stores are silent, a help desk needed the token that also deletes federations and
downloads every upload. Replacing that token took an edit of each `node.toml` and a rolling restart. `/metrics` named every federation to anyone who could reach the port.

## Where the role is stated

| Option | Result |
|---|---|
| A policy file, or grants of single permissions | Rejected. Three roles cover the tasks that the trial named, and a file needs a restart or a second source of truth |
| A check in each handler | Rejected. A new handler would be open until someone remembers the check |
| **The route table** | Chosen. It already drives dispatch and OpenAPI, so a test can send every route with every token |

The old value `admin` stayed, and now means an owner of the whole cluster. Routes that other changes added meanwhile were closed to
lower roles until someone chose one. The scope is derived: a route without `{federation}` refuses a federation's token unless it declares `is_filtered`.
The status for such a token is built from a list of fields to keep, so a new field is hidden too.

Two leaks were not in any list. An archive error quotes an object's key, which has a federation's name, and four messages repeated it. And an owner of one federation could
have raised its own `share` and `max_storage_bytes`, by a setting or by an import.

## `/metrics`

| Option | Why not |
|---|---|
| Require a token | Every existing scrape would fail, and so would all alerts once the token expires or the quorum is lost |
| Full metrics only on `monitoring_port` | It listens on the same addresses as the clients' port |
| Replace names by pseudonyms | It still shows the number of tenants, and each one's size and rate |
| **Omit the labeled series, and say so in a gauge** | Chosen. An invalid token counts as none, and an alert watches the gauge |

## A revocation must outlast old disks

A new cluster has none of the tokens, so only a start from old disks can undo a revocation.

| Option | Result |
|---|---|
| Put the tokens into the federations' chains | A cluster's token belongs to no chain. A writer of the archive could also mint owners |
| End all tokens at each detected restore | Safe once detected, but the archive detects a rollback by a progress object that is written every 2 s, so the last revocation can be missed. It also ends the scraper's token in a disaster |
| **One create-only object for each revocation** | Chosen. It can only remove access. The start check lists them before the node serves |

A token records the `restore_count` at which it was last known to be valid, and the archive that a revocation would have gone to. After a restore, the lack of an object confirms it
only in that archive. So without one, a start from copies ends every token. After `skip-check`, named tokens stay refused until the archive returns, since the admin token is enough then.

One case remains: disks from before the cluster's first federation, started while the archive is unreachable. That start does not wait, and the first check follows when the archive returns.

## Revocations that missed their token

A review found three, each with a test in `tests/access/test_tokens.py`.

| Case | Fix |
|---|---|
| The sender chooses the hash, and a revocation names its first 16 digits. An owner could register a token with the id of an earlier one, and no revocation reached it | A creation with a known id is a conflict |
| `token revoke NAME` chose the cluster's token, even an ended one, and reported success while a federation's token of that name was valid | It exits with an error that names the federation. Choosing the valid one would let a repeated command revoke a second token |
| A token was refused only while an unrelated federation had its federation's name. After that one's deletion it was valid again, and read its audit entries | The deletion revokes it. Entries and the list of tokens are filtered by `origin_id` |

## Without a quorum

A read barrier for each request is exact, and costs one round trip. But the dashboard and the status matter most in an outage. So a viewer's routes use the lease of the
clients' stale reads, and a revocation waits for that lease as theirs does. A request with a body is checked again after the body, or a slow sender could outlast its revocation.

## A rollback of all disks without an archive

After it, every node has the bytes of a cluster that was stopped just before `token revoke`, and gets the same inputs. That cluster must accept the token, so no node can refuse it,
unless every start of all nodes ends every named token. The administrator's machine is outside the rollback, though. So `token revoke` leaves an empty file with the `token_id` beside the
saved states, and `cluster status` reports such a token if it is valid, as it does a client's. The token works until then.
