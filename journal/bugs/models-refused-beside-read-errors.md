# Healthy nodes refused models beside read errors on nine nodes

**Found by** the long fault suite on nine nodes, in `int8` with seed 109, at `f70414e`. **Open,** without an attempt or a test.

**Symptom.** Nodes 0 and 6 could not read their segments, node 3 was killed and node 5 paused. 13 requests failed at healthy nodes. The five that the report lists are reads of models, with
"the nodes that hold its inputs are catching up or unreachable".

**Guess.** Nodes 0, 3 and 6 hold one slice, and holders whose reads fail at once start no [stand-in](lost-slice-stalls-models.md). I have not checked that.
