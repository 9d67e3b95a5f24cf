# Which etcd may start, and why it exited

## Problem

Release 0.1.0 started whatever etcd it found, and searched its output for eleven strings to decide whether an exit was
the machine's fault. Three exits without such a string, beside a quorum of the others, meant corrupt data. So an etcd
that was older than its data discarded it, and one node with 3.6 made 3.4 members crash in a loop.

## Versions

etcd's cluster version is the lowest of its members' and never falls. A member needs that version or the next.

| Source of the other versions | Verdict |
|---|---|
| `GET /version` on the running members | Sees nothing when all nodes start together, as in a new cluster |
| The `clusterVersion` key in the local bbolt file | True for old data too, but needs a parser of bbolt's pages, and says nothing on an empty disk |
| The highest version that this disk has run | Simple, but forbids the rollback that etcd permits while a cluster is mixed |
| **The version that each node last started, in the exchange of disk versions** | Chosen. It works before any etcd runs, and peers remember a node that is down |

An entry is merged with the disk version that it belongs to, not by maximum: after a rollback from 3.5 to 3.4, a maximum
would later admit 3.6 beside that node. Two nodes that have started nothing yet also compare their installed
versions, and the newer one refuses. If both refused, one wrong machine would stop a new cluster.

State files of 0.1.0 have no versions, so an older etcd can start once on such data. It crashes, and the check runs again
before the member is abandoned, now without the node's own entry. The price: if the last node with the old release has
corrupt data, it is told to install the next release first.

With real 3.4.23 and 3.5.30 and TLS, one node went to 3.5, back, and up again, then the other two, with a sync after each
step. The downgrade after that was refused, and no member was replaced. No build of 3.6 was at hand, so the tests use
a wrapper that reports another version.

### Patch releases

0.2.0 took patch releases as interchangeable. etcd's guides require 3.5.26 before 3.6, and 3.6.11 before 3.7: 3.5.1 to 3.5.19 record a promotion only in the store
that 3.6 no longer reads, and each replaced disk promotes a learner. A later edition of the guide names 3.5.32, for v2 data that fedkin never writes. A node records
its patch release only once its member votes, because the repair happens at etcd's start. A record of 0.2.0 has none and counts as 0.

## Other local users

Without `--tls`, etcd listened on loopback for anybody, with its whole API on the peer port too. Unix sockets in the data directory would break every tool that copies
it, and etcd's passwords do not cover Raft messages. So every new cluster of several nodes gets a CA, which only etcd uses if TLS is off.

An existing cluster has `http://` URLs in etcd's member list, and at first it only logged a warning. Replacing the URLs member by member, as etcd's guide does,
leaves mixed schemes after a kill, and a node has one scheme for all members. But a member may have several URLs, which its peers try in turn (`rafthttp/urlpick.go`).
So `cluster up` starts the old cluster, gives each member its `https://` URL beside the old one, and commits two entries through each, because etcd does not sync a
commit index alone (`MustSync`). Either scheme now gives a quorum. It stops the nodes, writes the certificates and then each `node.toml`, and starts again. The first
rewritten file is the commit point: before it the next run repeats everything, and after it only the files. Each node drops its `http://` URL before it is ready. It uses
real nodes and not bare etcd, which would let a rolled-back disk vote. A learner must now start with all URLs of each member, and a node whose URL differs only
in the scheme keeps its member. The 3-node fixture of 0.1.0 and the 5-node one of 0.2.0 were each killed five times (between updates, after the last, among the certificates,
between two `node.toml` files, and while dropping a URL) on etcd 3.4.23: all uploads and models were read back, and no member was replaced. An uninterrupted conversion took 8 s instead of 4 with
3 nodes, and 14 s instead of 6 with 9 (one run each, on a loaded machine). The nodes [now convert themselves](bugs/etcd-open-after-upgrade.md).

## Nodes of another release

A 0.2.0 node among 0.1.0 peers converted its ledger, and could then neither join nor go back. Old nodes answer nothing to a new handshake, so a peer counts as another
release if it accepts a connection and completes no handshake. A frozen peer looks the same, so the check runs only if the state file was last written by another protocol
version. Old releases drop that field when they rewrite the file, which rearms the check after a return. The node waits instead of exiting, so nodes that are upgraded
in turn all start when the last old one stops. It was tried among real nodes of 0bfaa27 and 2098167 with TLS.

## Exits

Exit codes do not help: etcd exits with 1 for a busy port and for a bad checksum, and with 2 for a panic and for an
unknown flag. A list of checks (space, descriptors, memory, flags, certificates) would be as incomplete as the list of
strings. The node now runs a control experiment: a one-member cluster with the same program, flags, certificates and file
system, on an empty directory. An exit counts against the data only if that member commits, the real ports can be bound
and the files are accessible. The probe has its own ports. On the real ones, another node could have appended to it.

One string had its own rule: a leader that knows of entries which the member lacks makes it panic, and 0.1.0 replaced
the member at once. It now takes three exits like any other damage. Between them the member could vote only if an
election starts, which was already so before the first panic.

## Certificates

After expiry, the documented renewal stalled: the first restarted node had a new certificate, but could not verify its
peers, so it never became ready and the operator never went on. etcd reads its files at each handshake. The peer
contexts now do the same. They create a new `SSLContext`, since `load_cert_chain` on a shared one races with handshakes
in other threads, and leaves it without a key if the certificate has been copied and the key not yet.

Three nodes ran through the expiry of 50-second certificates. After the renewal each restart took 2.2 to 2.4 s to
readiness, and a sync succeeded after each. Granian cannot reload a certificate, so the restarts stay, and the metric
reports the certificate that was loaded at the start: the alert lasts until the job is done.
