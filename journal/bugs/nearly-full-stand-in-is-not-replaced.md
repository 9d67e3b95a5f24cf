# A nearly full stand-in was not replaced

**Found by** an independent tester (a model) of the core, by reading.

**Symptom.** On nine nodes, the three holders of a slice were down, and the stand-in had space for a small federation's upload, but not for a full copy of a large one's. That model was not served in 30 s.

**Cause.** A node is full only if no upload fits. This one was not full and had no [disk fault](models-refused-beside-read-errors.md), so it counted as still copying.

**Fix.** `has_disk_fault` also holds while the last refused batch does not fit, so the next node stands in.

**Cost.** That node copies the latest uploads too.

**Test.** `test_next_node_replaces_a_stand_in_without_space_for_a_full_copy`.
