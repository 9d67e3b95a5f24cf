# `fedaghn` loses a large or tuned `p`

**Found by** an independent tester (a model) of the last client fixes, on clusters that were upgraded from 0.3.0, with 24 clients in four groups. **Open.** Release 0.3.0 has none of the first three rows, and 1bf1886 has them.

| Case | Symptom | Cause |
|---|---|---|
| `learning_rate` 0.01 | In the first pass after the upgrade, other groups get 67% instead of 12% | [A state of 0.3.0 has no settings](upgrade-resets-fedaghn.md) |
| Default parameters, a model 100 times as large in value | In that pass they get 75% instead of 0, and the squared error is 17 times as high | 0.3.0 has learned a `p` above 100, which the upgrade takes for the effect of an outlier |
| Default parameters, 300 times | In later passes the mean self weight falls as low as 0.58, at up to 4 times the squared error of 0.3.0 | [The limit of 100](fedaghn-outlier-isolates-for-good.md) keeps the gradient alive, and a step that lowers `p` is not bounded |
| Parameters that were set back to the defaults (in-process) | The client continues from its earlier `p` and `q`, as in 0.3.0 but not in 1bf1886 | The state counts as learned under the defaults |

No fix was tried. The last row is the cost of keeping the states of all federations with default parameters.

**Tests.** `tests/known_issues/test_fedaghn_state.py`, which are expected to fail.

**Since 0.5.0** these cases have ordinary tests; see [pooling when in doubt](../pooling-in-doubt.md#known-issues-of-040).
