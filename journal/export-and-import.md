# One export for backup, restore and move

## Problem

Release 0.1.0 could not change a cluster's size, and a backup needed all nodes stopped. A restore set versions back, cut
off every client with a state directory, and brought back revoked tokens.

## Decisions

The alternatives were rejected on reasoning; only the chosen design was built.

**A stream of changes instead of a snapshot.** A snapshot lives on one node, so it fails with that node and behind a load
balancer, and it must pin uploads against expiry while the bytes are copied. Instead each client row carries the round of
its last change. A page has the uploads and lineages after a cursor, and the clients that changed since the last pass. A
page that holds all remaining changes makes the copy consistent at its round. Expiry needs no pin: bytes that expired
before that round are no input of its models, and if bytes of the last page expire, one more page is read. The pause of a
move is one such page, whatever the size of the fleet.

**The command carries the data, not the nodes.** Clusters need no route to each other and no trust in each other, and a
file is just another end. The cost is one more hop, through one Python process.

**The hand-over is a compare-and-set on the source.** The pause has a timeout in ledger time, so a killed command cannot
block the fleet, and the hand-over names the pause's generation. One window remains between the hand-over and the
activation. Closing it needs a coordinator that survives the command.

**Upload ids are renumbered, round ids are kept.** The first idea was to reserve a range of ids in the destination. That
breaks snapshots between nodes, which send the uploads above the receiver's last id. Ids are now assigned in log order, with a
list of offsets that grows only when another federation's uploads come in between.

**A pause must not be forgotten by the log.** An entry can be appended twice. An upload that was refused during a pause
would be applied by a duplicate after it, so attempts that began before the last change of phase stay refused.

**Versions jump after a restore.** The server cannot know what clients received after the backup. Adopting a client's
`min_version` covers only clients that state it. A fixed jump repeats when one backup is restored twice. The time in
milliseconds does neither, and needs no change in clients of 0.1.0.

**Sequences do not jump for a client that has its state.** The gap before its first upload is exactly what the backup
lacks, and no client sends anything but parameters for that report.

**A restored federation is suspended, and head office keeps a change log.** A backup cannot hold later revocations.
Revoking every token would be safe, but 12,000 stores would need new files.

**The redirect is an error body.** The first version had a route without a token for the new location. The body saves that
route and a round trip. It arrives over TLS from a node that the old CA certifies, which is why a client may take a new CA from it.
