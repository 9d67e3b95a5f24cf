# `fit` set the learning rate to 0 at a milestone of `MultiStepLR`

**Found by** an independent tester (a model) of the clients. It was a regression of the fix that resets optimizers and layers after validation.

**Symptom.** With `MultiStepLR(optimizer, [5], 0.5)` the rate went from 0.02 to 0, without an error. After nine calls, `milestones` was `Counter({5: 2070392832})`.
The same code raised for a layer that keeps a Transformers `ModelOutput`, crashed on a tensor in a read-only memory map, and left callable and slotted helper objects advanced.

**Cause.** `Snapshot` restored every container through the object's own methods, whether or not it had changed. `Counter.update` adds, and other subclasses forbid it.
The earlier tests used one scheduler, `LambdaLR`.

**Fix.** It reads and writes with the methods of the built-in type, restores the order of keys, and writes no tensor whose bits are unchanged. A first version also reset callable and slotted objects, until [objects were no longer followed at all](fit-discards-changes-of-other-threads.md).

**Cost.** One comparison of each copied tensor for each validation pass. Not measured.

**Test.** `tests/client/test_torch_fit_containers.py`, of which 9 cases fail without the fix.

**A regression of that fix,** found by an independent tester (a model) of the fixes. The built-in methods bypassed a dictionary's second structure, so a `SortedDict` of 4 items iterated over 292 keys.
Changed items now go through the subclass's own item methods first, if it permits them, and the built-in ones then set the exact content. The test is the case `mirrored`.
