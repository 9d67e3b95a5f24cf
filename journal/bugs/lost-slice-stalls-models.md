# Losing one slice's three holders stalled models for over 30 s

**Found by** the benchmarks, and shown again by an independent tester (a model) of the storage. **Partly open.**

**Symptom.** On nine nodes with 12,000 clients of 80 KB, after nodes 1, 4 and 7 were killed, a third of 2,400 reads took over 15 s.

**Cause.** One node stands in, and must decode every input. 800 concurrent readers need nine tenths of all latest uploads, so the longest wait is the
time for the whole fleet. Meanwhile each declined read started again every 0.5 s: a lookup of its lineage, and a blend of the other slices, which was
thrown away. That took the CPU from the stand-in.

**Fix.** A blend that a stand-in has declined stays open for up to 2 s, outside the round's slot, and asks again for that slice alone. The
stand-in decodes and encodes a batch in one call.

| The tester's script, with the cluster and its 800 client threads on four cores | Longest wait |
|---|---|
| Before | 35.8 s |
| With [shared blends and their bounded number](slow-blend-expires-upload.md) | 22.0 s |
| And batched decoding. Its share of the stand-in's GIL fell from 24% to 9%, but the cores were full, so nothing shows | 24.6 s |
| And open blends | 15.6 and 14.7 s |
| The same while other tests used those cores | 22.3 and 16.5 s |

I first guessed that the stand-in's releases of the GIL were the limit, which the third row refutes for this machine.

The stand-in is now also asked if a slice is still open 4 s after another one was blended, as when the reads of its holders hang but their writes work.
Before, only their stores were looked at, and such models never arrived.

**Still open.** The script's limit is 15 s, so it passed in one run of four. The wait grows with the fleet. Decoding on each coordinator instead would spread it, but reads 33 whole uploads for each model and keeps
nothing: 6.3 GB in this script, where the stand-in reads 1 GB. A prototype was slower, see below. A blend cannot be decoded from blends of the parity, because the code is
linear over GF(256) and the blend over floats. Removing the wait needs a fourth raw copy of each slice, or a slice's columns divided among all survivors,
which needs checksums for parts of a fragment.

**Failed attempts.** The script's load on four cores of a busy machine, where the CPU time for the same work varied by almost a factor of two. None was kept.

| Change | Longest wait, 800 readers | 250 readers |
|---|---|---|
| None | 8.4 and 9.1 s; with a profiler 14.8 and 18.7 s | 3.8 and 5.0 s |
| The stand-in copies the oldest request's inputs first, and queues none twice | 9.7 and 18.1 s | 4.0 and 4.0 s |
| That, and the limit on queued reads ignores their delay | 7.5 and 8.8 s | |
| Each coordinator decodes its own reads' inputs, without a stand-in | 28.4 s | |

I guessed that early reads starve behind later ones. But the first 800 need most of the fleet themselves, so the order hardly matters. The third row gains little,
and removes the protection against reads that a load balancer repeats. The last one waits for no catch-up, but took about 90 s of the nodes' CPU time instead of 24 to 38 s.

**Cost.** A model that waits for a stand-in is refused up to 2 s later.

**Test.** `tests/server/test_slow_blends.py`: `test_read_that_waits_for_a_stand_in_does_not_start_a_round_for_each_attempt` and
`test_node_stands_in_while_the_blends_of_all_holders_of_a_slice_hang`. [lost-slice.md](../lost-slice.md) removed the wait for the catch-up.
