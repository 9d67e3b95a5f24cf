# A random start needs `keep_module=False` at each restart (open)

**Found by** the developers, as the cost of the fixes for [extra states](extra-state-not-saved.md) and [checkpoints without a record](unrecorded-checkpoint-still-overwritten.md).

**Symptom.** `TorchAdapter` raises "may be trained" for a new module, if a trained extra state starts at random, or if parameters are fixed values plus noise and the first start had the federation's initial parameters. Nothing is lost.

**Cause.** The values differ from those of the first start and of the last sync, and no checkpoint has recorded them.

**Why no rule fixes it.** Take two programs that start with `f`, train to `s` and sync. One restarts with a new random `v`. The other always starts with `f`, trains on from `s` to `v`, saves `v` without `state_dict()`, and loads it after its restart.
The module, the state directory and the federation are then equal in both. The first needs `s` and the second `v`, so a rule that loads `s` silently replaces a trained value. Only the program can tell, and `keep_module` is how it does.

**Attempts.** For parameters, a rule could at least find `v` unlikely. I simulated 200 seeds of a 16 x 16 linear layer that starts as the identity plus a noise of 0.01, with 20 SGD steps before the sync and 20 after it.
Each rule accepted all 200 random starts, and refused all 200 checkpoints that were trained further on the same data. But if the later data fit the start again, as after a promotion week, training returns close to it:

| Raise only if | Such checkpoints that are replaced silently |
|---|---|
| `v` is closer to `s` than to `f` | 200 of 200 |
| `v - f` correlates with `s - f` above 0.25 | 172 of 200 |
| `v - f` has over a fifth of the norm of `s - f` | 200 of 200 |

In the adapter, the first rule passed the known issue's test, and failed `test_checkpoint_that_training_has_returned_close_to_the_first_start_is_refused`. An extra state is an arbitrary object, so it has no distance to try.

**Test.** Expected to fail: `test_extra_state_that_starts_at_random_is_restored`, `test_partly_random_module_that_has_created_the_federation_is_restored`.
