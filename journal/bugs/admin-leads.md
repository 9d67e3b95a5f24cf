# Leads about backups, revocation and the operator's tools

Independent testers (models) listed these from reading or from a single observation. [operator-leads.md](../operator-leads.md) and [http-and-operator-leads.md](http-and-operator-leads.md) have the
verdicts for the other leads of the same lists. Where a lead is in both, this file is the later one.

## Shown and fixed

| Lead | Journal |
|---|---|
| A repeated deletion by plain HTTP is never logged | [repeated-deletion-is-never-logged.md](repeated-deletion-is-never-logged.md) |
| A move or restore drops the marker of a caller without a log | [move-forgets-caller-without-log.md](move-forgets-caller-without-log.md) |
| `restore --replace` applies only its deletion if the creation's chunks expire | [replace-deletes-without-import.md](replace-deletes-without-import.md) |
| A repeated `delete` sends an unknown parameter to nodes of 0.3.0 | [repeated-deletion-fails-on-0-3-0.md](repeated-deletion-fails-on-0-3-0.md) |
| The `Fedkin-Digest` path sends no `Server-Timing` | [retry-lacks-server-timing.md](retry-lacks-server-timing.md) |
| After an unnoticed rollback, `enroll` registers a revoked client's file | [enroll-after-rollback-revives-token.md](enroll-after-rollback-revives-token.md) |
| A fast clock hides a later move or deletion | [fast-clock-hides-move.md](fast-clock-hides-move.md) |
| A lost upload makes a readmitted client's lineages count as erased | [lost-upload-erases-lineages.md](lost-upload-erases-lineages.md) |

## Already fixed

Each linked file names its test.

| Lead | Fix |
|---|---|
| A node that returns on its old disk, or with a higher term, overwrites a restored majority | [returning-node-overwrites-majority.md](returning-node-overwrites-majority.md) |
| Survivors of a replaced cluster make the new one's ledger time jump | They cannot append to its log: [replaced-cluster-nodes-join-new-etcd.md](replaced-cluster-nodes-join-new-etcd.md) |
| A slice's last holder that is cut off from etcd blocks models | [holder-without-etcd-blocks-models.md](holder-without-etcd-blocks-models.md) |
| Queries on the event loop may cause untraced delays | The queries [left the loop](frozen-disk-blocks-event-loop.md). [Rare delays remain](late-syncs-under-combined-faults.md), so they had another cause too |
| A revocation of a revoked client commits nothing | [abandoned-rotation-readmits-revoked-token.md](abandoned-rotation-readmits-revoked-token.md) |
| `suspend` of 60,000 clients answers 503 after its commit | [refused-erasure-was-applied.md](refused-erasure-was-applied.md) |
| `client revoke A UNKNOWN` skips its wait | [failed-revoke-skips-wait.md](failed-revoke-skips-wait.md) |
| A deleted rehearsal makes `resume` report the federation as deleted | [deleted-rehearsal-advises-deletion.md](deleted-rehearsal-advises-deletion.md) |
| `restore` reports success for a file that was resumed long ago | [replace-skips-suspended-federation.md](replace-skips-suspended-federation.md) |
| One sync is committed under 8 sequences after `expired` | [retry-applied-twice.md](retry-applied-twice.md) |
| No alert fires for a federation that was never restored | [no-alert-for-unrestored-federation.md](no-alert-for-unrestored-federation.md) |
| A backup or the agent's output replaces a symbolic link | [backup-replaces-symbolic-link.md](backup-replaces-symbolic-link.md), [forecast-files-disagree.md](forecast-files-disagree.md) |
| Nodes stay `ready` after a renewal without a restart | A node judges the expiry times that it read at its start: [status-ignores-broken-link.md](status-ignores-broken-link.md) |
| `Fedkin-Endpoints` lists nodes without a quorum | `is_usable_endpoint` leaves them out, by reading. `test_draining_node_is_not_ready_and_not_advertised` covers that function only for a stopping node |
| An unreadable `NAME.secret` is overwritten | [systemd-unit-loses-store-secret.md](systemd-unit-loses-store-secret.md) |
| After a restore, `TorchAdapter` pairs an older body with the newest head | [restored-body-with-later-head.md](restored-body-with-later-head.md) |
| Nothing says to delete the source's copy after a move | The command's last line and the manual say so. Wording only, without a test |
| The example of `--replaces` lacks `--data-directory`, and the upgrade to 0.3.0 waits for the old release's status | Both texts are corrected. Wording only, without a test |

## Refuted, or intended

| Lead | Verdict |
|---|---|
| A node keeps gigabytes after responses that the client has reset | Refuted by one run: 80 responses of 60 MB from `/export` and `/parameters` were reset after their first bytes. The node had 500 MiB before, and 528 MiB after each 20 |
| A second suspension overwrites `suspended_location` | Refuted by reading. `suspended` cannot follow `suspended`, a start from copied disks does not write the field, and `--replace` puts the redirect back before the next suspension saves it |
| Parallel plain HTTP changes on slow disks get many 503s | Not run. By reading, each such 503 needs another change that was applied meanwhile, so one caller always advances, and the others repeat |
| `Fedkin-Endpoints` lists a node with a full disk | Intended. It still serves (`test_node_with_a_full_disk_serves_but_is_not_ready`), and syncs continue beside full disks (`test_syncs_and_reads_continue_while_all_holders_of_a_slice_have_full_disks`) |
| An upgrade during the replacement of a member | Refuted by three runs. Three nodes of 0.3.0 were killed after a wiped one had been added as a learner, at its promotion, and just after. Upgraded, all were ready within 6 s and had the upload |
| After the way back, the old release repeats no change that this one has logged | It cannot read those entries. The changelog's first step now says so |
| `client revoke` during a suspension fails for a client that only the log has | By reading, it fails with a nonzero status and reports no success. `resume` lists that client, and the revocation works after it |
| Derived etcd certificates under the systemd unit | Not run. By reading, they are memory files that need no writable directory, and the unit does not hide the service's own `/proc` entries |
| The dashboard's sign-in in a browser, and the upload quota | The tester had no time for them, and named no suspicion. `test_tabs_share_the_sign_in_and_the_token_stays_private` and `test_upload_quota_survives_a_stop_and_a_kill` cover them |
| Newer etcd releases were not run | 3.5.30 and 3.6.18 have been since, with [one find](restart-after-disk-replacement-destroys-cluster.md). 3.7 has not, as the manual says |
| Nodes append entries that the commands of 0.3.0 take for damaged lines | True of every entry of version 3. Their `resume` refuses, and the changelog has the upgrade step |

## No fix is possible

| Lead | Why |
|---|---|
| Nothing fences a replaced cluster that regains its own quorum | It gets the same messages as after an ordinary outage, after which it must serve. A store that has synced since the restore states its new version, and gets a 409 there. The manual now says to keep the old nodes stopped |
| A copy of a log from the last backup passes as current, if a node has appended to the original since | Everything that survives is equal with and without that change: [the proof](restore-undoes-unlogged-revocation.md) |
| A later backup does not replace a lost log | [later-backup-does-not-replace-log.md](later-backup-does-not-replace-log.md) |

## Run by a later tester

| Lead | Result |
|---|---|
| A rollback to a snapshot from a move's pause | [rollback-to-pause-is-not-reported.md](rollback-to-pause-is-not-reported.md) |
| A deletion that the cluster keeps outlasts a move back | [old-deletion-follows-move-back.md](old-deletion-follows-move-back.md) |
| A rehearsal from copies behind a load balancer, or with the real admin file | [rehearsal-reaches-real-cluster.md](rehearsal-reaches-real-cluster.md) |
| A rollback to before a federation's creation or arrival | [rollback-before-arrival-is-not-reported.md](rollback-before-arrival-is-not-reported.md) |
| A backup from before a move by 0.3.0 was once refused for "no change log of its destination" | Not repeated in two runs: in the upgraded destination, and in its replacement, `resume` needed no option and repeated a revocation |
