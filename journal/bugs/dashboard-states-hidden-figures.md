# The dashboard stated what a federation's token cannot know

**Found by** an independent tester (a model) who tested the dashboard.

**Symptom.** It showed "0 fragments to repair" while there was one, and that another federation "does not exist".

**Cause.** Hidden figures default to 0, and hidden federations are absent.

**Fix.** The page omits the figure, and says which federation the token is for. Another federation's erasure still shows
as a pending purge, since a node counts purges for all federations together.

**Test.** `test_token_of_one_federation_shows_no_hidden_figure_as_a_fact`.
