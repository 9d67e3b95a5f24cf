# Healthy nodes refused models beside read errors on nine nodes

**Found by** the long fault suite on nine nodes, in `int8` with seed 109, at `f70414e`.

**Symptom.** Nodes 0 and 6 could not read their segments, node 3 was killed and node 5 paused. 13 requests failed at healthy nodes. The five that the report lists are reads of models, with
"the nodes that hold its inputs are catching up or unreachable". A script with those faults, 12 default clients and a small cache repeated it: 64 calls ended, one of them
with `ModelPendingError` after 83 s.

**Cause.** Nodes 0, 3 and 6 hold one slice. A [stand-in](lost-slice-stalls-models.md) was asked only if the holders were down, full, cut off or hanging. A holder that declined at once
was expected to catch up. These two did, but into a segment that they could not read either.

The same mistake had two more forms. A last holder that had missed an upload, and whose disk was frozen, got no stand-in from a coordinator that had no store waiting for it.
And nothing replaced a stand-in whose own reads failed or hung, or whose disk was frozen.

**Fix.** Within a blend, a holder that lacks a committed input counts as failed, as does any node whose call fails. A healthy stand-in declines too, while it copies, and replacing it for that
would make every node decode the whole fleet. So the next node is asked only if the stand-in's blend hangs, or if its heartbeat has the new `has_disk_fault`: a fragment became
unreadable in the last 8 s, or a write has made no progress for 2 s. The script then ended 350 calls without a failure, the slowest after 5.7 s on a loaded machine.

**Cost.** While all live holders of a slice are behind, as after their restart, a stand-in now makes full copies too, until about 2 s after its last request.
Rounds still send a stand-in no full copies for holders that can write, so it decodes each input that they have not cached. Heartbeats have one more field.

**Test.** `tests/server/test_stand_ins.py`.
