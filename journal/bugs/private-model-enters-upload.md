# A wrapping optimizer carried the private model into an upload

**Found by** an independent tester (a model) of the client library.

**Symptom.** With Lookahead, an upload was nearer to the last private model than to that of the `sync` loop.

**Cause.** Optimizers were found by a hook that such wrappers never run. An interrupt between the pass and the outbox reset none at all.

**Fix.** Optimizers, wrappers and schedulers are found on the heap before the pass. The state directory decides whether a failed pass was uploaded. See [the explanation](../fit-protocol-and-isolation.md#optimizers) for the alternatives and costs.

**Test.** `test_wrappers_and_schedulers_advance_only_by_uploaded_passes`, `test_interrupt_between_the_pass_and_the_outbox_resets_the_optimizer`.
