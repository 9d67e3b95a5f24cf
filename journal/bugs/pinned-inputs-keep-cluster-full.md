# A cluster that was full of current models' inputs never recovered

**Found by** an independent tester (a model) of the core's leads.

**Symptom.** With space for 2.2 uploads for each of 100 clients, the retention was lowered to 1 s. Two more syncs succeeded, and then none.

**Cause.** The inputs of a current model are retained at any age, which came to 4.5 uploads for each client. Only the client's next version releases them, and that
needs a new upload, for which there is no space.

**Three statements of the manual conflict here:** the inputs of a current model stay, an upload gets no second version except by an erasure or a restore, and a
lower retention recovers a full cluster. If all stored bytes are inputs, the first two allow no byte to be freed.

**Fix.** Once a lack of space has refused uploads for 12 s, the first serving node rebuilds each model that has a superseded input older than the retention. The new
version uses the latest uploads, which are retained anyway, so it needs no space. The usual expiry then deletes the old inputs. Nothing is deleted before
its retention, and every current model stays readable.

**Rejected.** Letting the inputs expire would leave current models that cannot be read, and would delete on the strength of a full disk alone. Headroom for syncs that
release more than they add does not help a cluster that is already full, and no single sync releases an upload that two models use. Storing each current model
needs space too.

**Cost.** In a full cluster a client can get a second version for one upload; the manual says so. The cluster fills again until it has more space.

**Test.** `tests/server/test_full_cluster.py`.

**The same at `max_storage_bytes`.** The release ran only for full disks, so a federation at its own limit stalled for good. It now runs for such a federation too, with the same cost
([runs](../promise-check.md#the-storage-limit-and-differences)).
