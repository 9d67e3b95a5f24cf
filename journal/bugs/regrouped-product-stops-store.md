# A product that changed its group stopped the store

**Found by** an independent tester (a model) who retested the store agent.

**Symptom.** The agent asked whether `Dairy` is a sale.

**Cause.** Since the [question about balanced statuses](balanced-unknown-status.md), a column of a few words passed only if every product had exactly one value.

**Fix.** It also passes if nine in ten products never alternate between values, and two values each hold for a product on seven days. A status has only one such value.
Known words, such as `void`, are still questioned.

**Test.** `test_product_that_changes_its_group_needs_no_question`.

The exception was later [narrowed](status-taken-for-attribute.md).
