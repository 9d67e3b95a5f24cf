# An abandoned erasure ran after the client's readmission

**Found by** an independent tester (a model) who recorded clients' requests under faults.

**Symptom.** A paused node resumed, and erased an upload that was acknowledged after `erase` had succeeded elsewhere.

**Cause.** The handler took the expected generation from the state at the time when it ran.

**Fix.** The sender names the history and the generation, and the state machine checks them. See [the explanation](../late-changes-and-branches.md#a-late-request) for the alternatives and costs.

**Test.** `test_repeated_attempt_succeeds_at_once_and_changes_nothing_later`, `test_state_machine_applies_a_record_only_in_its_history`.
