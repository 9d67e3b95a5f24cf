# `fit` discarded what another thread had appended to an object of the module

**Found by** an independent tester (a model) of the clients. It was a regression of [the reset of layers' attributes](validation-advances-layer-attributes.md).

**Symptom.** A module kept `self.store = store`, and another thread appended sales to `store.new_sales`. After one `fit`, 473 of 497 rows were gone.

**Cause.** The reset followed every object whose class is in the layer's Python module, which in a program of one file is every object, and undid all changes whoever had made them.

**Fix.** That part is undone: a layer's containers and tensors are reset, and other objects are not. Losing the program's data is worse than a schedule that advances too fast.

**Rejected.** Undoing only the changes during a callback, since nearly all the time is in callbacks. Telling private objects by their reference counts, since a live traceback or an earlier snapshot would
make the same object count as shared in one call and not in the next.

**Still open.** Validation advances a counter in such an object, and a list that is directly an attribute of a layer is reset also if another thread has appended to it. Python does not record which thread has changed a list.
A second reader (a model) does not consider that undecidable: binding the attribute to a copy during the passes that are not uploaded should fix a part of it. That is untried.

**Test.** `test_rows_that_another_thread_appends_during_fit_are_kept`. Its other case, and `test_attribute_of_a_layer_gives_the_uploads_of_sync[object]`, are expected failures.
