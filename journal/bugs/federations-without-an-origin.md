# A backup overwrites that of an unrelated federation without an origin

**Found by** a developer (a model) who went through every comparison of an `origin_id`, after a reviewer had asked to give the federations of 0.1.0 and 0.2.0 one.

**Symptom.** Two clusters had such a federation of one name, and wrote their backups to one path. If erasures or expiry in the second explained the missing uploads, the first
one's only backup was replaced.

**Cause.** Two empty ids counted as equal.

**Fix.** Without an id, a file from another cluster is kept as `FILE.TIME`.

**Why they get no id.** Their existing backups, saved states, change logs and named tokens have none, and must stay valid for good. So every match by token or cluster would
have to stay, and each exact comparison would need a second case for a federation that has got an id since. Two copies of one federation would also get different ids.
The other comparisons are these:

| Where | Without an id |
|---|---|
| The chain and the continuous backup | Matched by a shared token, and otherwise named after the cluster |
| Saved states | [Matched by the cluster, the backup or a token](second-restore-revives-token-without-origin.md) |
| Named tokens | [Revoked by an import](token-opens-old-namesake.md) |
| The probe of an owner's address | An unrelated namesake there refuses the take-over, which is the safe side |
| `restore --replace` | It replaces an unrelated namesake, as the operator has asked, and that one's continuous backup stays in the archive |

**Test.** `test_backup_of_an_unrelated_federation_without_an_origin_is_not_overwritten` in `tests/archive/test_legacy_origins.py`.

**Cost.** One more file after each move or restore of such a federation into another cluster.
