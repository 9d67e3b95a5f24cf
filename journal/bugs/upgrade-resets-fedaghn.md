# An upgrade made `fedaghn` blend unrelated groups

**Found by** an independent tester (a model) of the weights, as a lead. No release had it.

**Symptom.** In-process, 24 clients in four groups had learned to give other groups 15% of a model. After the upgrade those got 65%, or 72% with unlisted statistics. The squared error rose from 0.17 to 0.63 or 0.71,
and was still 0.25 or 0.27 in the ninth pass (three seeds).

**Cause.** [The fix for changed parameters](fedaghn-ignores-new-parameters.md) discarded every `p` and `q` that 0.3.0 had learned. Also, a client's first upload [in a new projection](upgrade-changes-the-projection.md) has no candidates, and stored no state.

**Fix.** A state of 0.3.0 counts as learned under the default parameters, unless an outlier has raised its `p` above 100. An upload without candidates and without an update keeps the state. The profile's format is unchanged.

With profiles that the code of 0.3.0 wrote, the first pass has a squared error of 0.178, against 0.631 before the fix and 0.177 without an upgrade.
The tables of `fedkin evaluate --fleet held-out --seeds 3` are identical before and after. They run only the default rule of the server.

| Tried and dropped | Result |
|---|---|
| Keep only `q` | Other groups get 51%, or 68% with unlisted statistics |
| Skip neighbors whose update is unknown | The first clients have few candidates left, and give other groups up to 95% |

**Cost.** A state of 0.3.0 does not show whether the parameters have changed since it began. With other parameters than the defaults it therefore still starts again once, as the changelog says.
If they were set back to the defaults before a client's first sync after the upgrade, that client continues from its learned values, as in 0.3.0.

**Tests.** `test_upgrade_keeps_the_learned_separation_of_groups`, and for the other side `test_explicit_parameters_replace_the_q_of_release_0_3_0` and `test_upgrade_resets_a_p_that_an_outlier_has_raised`.
