# Tests asserted open faults as if they were right

**Found by** an independent reviewer (a model) who listed the known bugs of 0.5.0.

**Symptom.** 0.5.0 had no expected failure. Those of 0.4.0 that were not fixed had become passing tests of the fault: that a corrupt fragment leaves the status healthy, or that a young store learns under half of a peak. A fix would have failed them.

**Fix.** Each of these tests now has two cases. One asserts what holds, and the other is a strict expected failure of what should: the corrupt fragment, the disconnected upload, the refusal behind a proxy, `highest_sequence` after a restore,
the rollback to the last second, the sixfold peak, the noise of shared seasons, and the old quorum without an archive. The command sequences run six seeds again.

**Not changed.** The twins of `tests/attention/test_switches.py` still pass, since the same uploads need opposite weights there.
