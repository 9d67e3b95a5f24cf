# An audit found 35 uploads without one holder after combined faults

**Found by** the long fault suite on nine nodes, in `int8` with seed 109, at `2b5d53a`. **Open,** not traced, and without a test.

**Symptom.** An episode skewed seven clocks, dropped the outbound packets of nodes 1, 3, 4 and 5, paused etcd on 3, filled the disk of 5, slowed that of 4, and rolled back 1. After the cluster had recovered,
the audit found 35 uploads readable but not durable. The five that the report shows had every holder but node 4, and upload ids from 25,812 to 36,396, so some were minutes old.
The later audits passed, also after a wipe of four nodes, and no upload was lost.

**Cause.** Unknown. Either node 4 lacked those fragments, or the audit took a failed call to it for missing fragments. Their age suggests the second, and `_find_holders` does count a `PeerError`, or a node that is not alive, as missing fragments.
