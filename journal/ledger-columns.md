# The ledger as columns

## The problem

Every node applies every sync, so more nodes do not divide that work. In 0.4.0 each sync was one `UploadRecord`, which each node decoded
into objects and applied in Python. A profile of a saturated node showed about 60 µs for each sync, all with the GIL: at 3,000 syncs/s, a
fifth of the event loop. A round held one federation, each federation built its attention index at the start (2 MB), and each client was a
graph of objects with a second copy of its profile (12 KB).

## The design

| Part | Choice |
|---|---|
| State | One row of `CLIENT_DTYPE` for each client, and its neighbors in groups of 32. The profile exists once, in the table that attention reads |
| Record | One `RoundRecord` for all federations of a round: four arrays as bytes |
| Apply | One compiled call. It finds a federation in `Directory`, a sorted array with the addresses of the tables |
| Irregular rows | The kernel returns the row's index, Python checks its sequence against the client's ranges, and the kernel continues |
| Released entries | An `UploadRecord` or `ModelRecord` becomes a round of one row, so each rule exists once |
| Rare rules | Python over `Client`, a view whose attributes read and write the columns |
| Idle federations | The schema, the sketcher and the index are built at their first use. The rows of the profile table take memory once they are written |

Not chosen: a kernel for regular rows beside the Python rule for all others. It is less code to write, but it has the rules of promises 3 and 4
twice, and a difference between them makes replicas diverge only for rare inputs.

## Measurements

`python -m experiments.ledger_state.measure_rounds`: CPU time of one thread for each sync, with 12,000 clients and 32 neighbors. One run of each on a
shared machine with a load average of 80. The row for 0.4.0 applies the same uploads as single records, without the update of its attention index.

| | Rounds of 1 | Rounds of 8 | Rounds of 32 |
|---|---|---|---|
| 0.4.0, decode and apply | 27 µs | | 34 µs |
| Columns, decode and apply | 18 µs | 6.2 µs | 5.0 µs |

A prototype in C took 2.7 µs. A row is 5 KB, which is copied by the decoder and again into the table, so about 2 µs is memory traffic. A round
costs about 14 µs in Python, whatever its size.

The columns alone made the checkpoint slower: 30 µs for each sync on the event loop against 18, since it built objects from the rows only to
encode them. [ledger-checkpoints.md](ledger-checkpoints.md) has that fix, and the figures for memory and for many federations.

## What the review found

| Finding | Fix |
|---|---|
| A committed digest that is not hexadecimal, as a malformed backup can supply, stopped every later checkpoint on every node. The history had begun to store digests as 32 bytes | Validation packs each imported upload and model into its row, so whatever passes also fits its columns |
| Each read of `client.model` or `client.upload` builds an object in about 5 µs. So the loops over all clients became about ten times slower, above all the one of a restore | They use the columns |
| Two tests patched functions that a round no longer calls. One planted a defect for the fault checker | They patch `rules/rounds.py` |

`tests/ledger/test_round_reference.py` compares the kernel with a reference of dictionaries and sets: rounds of three federations with gaps,
duplicates, up to 70 neighbors, revocations, erasures, suspensions, expiry, held profile tables and restarts. It found no difference.

## Profiles stay in the log

A profile is 3,800 of a row's 4,850 bytes. If it travelled with the frames, the log would shrink 4.6 times. That is not built. A node that misses a frame
would then lack state that its checkpoints, snapshots and exports need, so profiles would need a durability rule and a repair of their own.

The search for neighbors does not limit a large federation. `python -m experiments.weighting.round_speed` takes 136 to 150 µs for each sync outside the GIL with 12,000 clients,
and 157 to 214 µs with 40,000, on the coordinator only.
