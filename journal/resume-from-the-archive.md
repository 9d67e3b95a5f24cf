# Resuming from the archive

[control-archive.md](control-archive.md) has the cluster's side. This entry is about the commands, and about what replaced the
workstation's change log of [safe-restores.md](safe-restores.md). Unless a figure is given, an option was rejected on reasoning.

## The problem

The change log was written by whichever workstation looked at the cluster. `resume` then had to infer which logs existed, whether each was
current, in which order their entries happened, and which copies had been rehearsals. That took 1,427 lines in five client modules, and ten known
issues remained. The decisive case needs no fault at all: copy the cluster directory at night, erase a store in the morning, and lose the site.
`resume` printed `erased: none` and readmitted the store. The surviving files are the same bytes whether or not the erasure happened, so no
inference can fix that. Either a witness outside the site has the change, or the command must say that it does not know.

## Take-over or rehearsal

This choice was reversed after release 0.5.0, because [a rehearsal took over a stopped cluster](bugs/rehearsal-takes-over-stopped-cluster.md).

A rehearsal and a real restore send the same requests. The log guessed from branches, clocks and cluster ids. Now the operator says it.

| Option | Verdict |
|---|---|
| Require `--take-over` or `--rehearsal` | Breaks every documented restore script, at the worst moment |
| Plain `resume` is a rehearsal | A real restore would silently stop archiving |
| Plain `resume` takes over, unless the owner still writes | Chosen. A forgotten `--rehearsal` is refused whenever production is up, which is when people rehearse |

If production is down at that moment, the copy becomes the owner and its erasures are real. So `resume` lists erasures before its prompt,
sends the number of records that the operator saw, and takes `--skip-erasure`. I considered refusing every erasure from a history other than the
backup's. That would refuse each second restore from one backup, and teach operators to pass the override.

## What a command reports

| Change, while the archive is down | Result | Why |
|---|---|---|
| Revocation, rotation, erasure, deletion | In effect; the command fails after 15 s | A script must not tell anyone that a token is gone for good. 15 s outlasts one store timeout of 10 s |
| A list of revocations | All are sent, then one wait | Stopping at the first would leave the other tokens valid |
| Enrollment, settings | A warning | Their loss admits nobody, and a failure would block the opening of stores |
| Any change between `restore` and `resume` | Succeeds, and says that only this copy has it | The copy may yet become a rehearsal, so it must not write. Failing would break the documented way to repeat changes before `--trust-credentials` |

## Without an archive

One file for each federation holds the last state that a command saw. It has no registration and proves nothing, so `--trust-credentials` is always
needed. Saving nothing would be about 270 lines less, but an upgraded cluster has no archive, and would have lost the repetition of revocations and the detection of
rollbacks that 0.4.0 had. Only serving federations are saved, so a rehearsal with the real admin file changes no file. A deletion is saved before its request:
afterwards, a repeated command cannot tell whether it deleted the federation or a rehearsal.

## Old logs

The reader trusts only entries of the backup's own history. My first version trusted the backup's whole branch, as 0.4.0 did. But a cluster from
copied disks keeps the branch, which is how a rehearsal's erasure reached real clients. Other entries contribute only revocations, which a rotation
undoes, until `--accept-branch`. For entries of 0.2.0 I first looked at each log alone; the ported tests showed that this revokes a token which a second log had issued later.

## Which cluster an admin file reaches

A copied cluster directory keeps the real load balancer, cluster id and token. [The earlier entry](bugs/rehearsal-reaches-real-cluster.md) called that
undecidable, since the directory equals that of a real move of a node. The clusters' answers differ, though.

| Option | Verdict |
|---|---|
| Compare cluster ids | A copy has the same |
| Read the sibling `node.toml` | Admin files are copied alone |
| A header that the node checks | Saves a request, but the real cluster ignores it during the rehearsal of an upgrade |
| Refuse if no node address matches | Misses a copy that runs on two of three nodes |
| Refuse unless a majority of `node_endpoints` matches | Chosen. A copy needs a majority at other addresses to run, and a real move changes one at a time |

## The acceptance test

`FEDKIN_SEED_COUNT=200 pytest tests/transfer/test_command_sequences.py` runs 30 random actions for each seed on three real clusters with one directory archive,
and checks a model of tokens, erasures and versions after each. Its operator never passes `--trust-credentials`, which the one for the change log always did.
A seed takes about 45 s of CPU, mostly for starts of nodes.

The four seeds of CI passed at once, as did the directed tests of moves. More seeds did not: 11 of 41 failed, and the five that I traced had one cause. A move after a restore suspended its own
destination. Repeated changes keep their old times but advance the federation's credential time, while an import derived that time from the clients. So the destination
looked older than the chain.

| Fix | Result |
|---|---|
| Archive the maximum of the clients' times | 35 of 35 seeds pass, but each record scans all clients in the state machine |
| Carry the federation's time in the export | Chosen. 24 of 24 seeds pass, 4 of them with a three-node cluster |

I expected the deletion of the inference to pay for the archive. The client and its commands shrank by only about 550 lines, since the reader of old logs
takes 240 and the saved states 260, and the stores and the nodes' side add more than that.

## Removals without an archive

Deleting the change log also deleted the `credential_time_ms` precondition of `restore --replace` and `federation delete`, and its test ran only with an archive from then on.
Without one, a revocation between the save of the state and the removal was undone by `resume --trust-credentials`. So was any revocation that a suspended federation had not saved.

| Fix | Result |
|---|---|
| Carry the removed federation's credentials over in the ledger | Not built: it needs new state in snapshots and checkpoints, and does not help a restore in another cluster |
| Save first, also while suspended, and let the ledger reject the removal after a later change | Chosen: the deletion record already has the field. A refused deletion clears its mark in the saved state, which would otherwise read as a rollback |

My first version saved a suspended federation like a serving one. A copy of old disks then overwrote the saved move or deletion, which three rollback tests caught. It now adds only its credentials.

## The stores

obstore's local store does not sync, so the directory store is our own: write, sync, link, sync the directory. It syncs the directory even if the object
existed, since its creator may have died before doing so. A missing root or bucket is an error and never an empty store. obstore reports a missing bucket and a missing key as the same
exception, so only `NoSuchKey` counts as absence. In the tests, 20 races of eight creators have one winner each on a directory and on MinIO, and the probe refuses `rclone serve s3`.
NFS and Amazon's S3 were not tested.
