# An adapter that started during another process's sync got a head of another upload

**Found by** an independent tester (a model) of the clients.

**Symptom.** In 7 and 9 of 100 starts, the body of upload n came with the head of upload n + 1.

**Cause.** The constructor read `local-tensors.pt` after `get_model()` had released the state directory's lock. `JaxAdapter` did the same.

**Fix.** Both read their file under that lock. A sequence in the file was rejected: after a restore of the federation it stays above the model's, so a loop on it would not end.

**Test.** `tests/client/test_torch_unknown_values.py`: `test_head_fits_the_body_while_another_process_syncs`.
