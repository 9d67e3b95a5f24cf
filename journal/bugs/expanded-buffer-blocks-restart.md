# A constant buffer from `expand` blocked every restart

**Found by** an independent tester (a model) who reviewed the client's fixes. Release 0.3.0 did not have this bug.

**Symptom.** PyTorch refused to write to a tensor whose elements share memory.

**Cause.** Constant buffers were copied back even if they were equal.

**Fix.** That of [the overwritten constants](constant-buffer-overwritten.md): they are not written.

**Test.** The tests of that fix, whose buffers are expanded views.
