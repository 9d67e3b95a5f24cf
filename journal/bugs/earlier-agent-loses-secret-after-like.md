# An agent of 0.4.0 took a copied model for a lost secret

**Found by** an independent tester (a model) of upgrades.

**Symptom.** A new store that was enrolled `--like` another never shared products or seasons, also after its upgrade.

**Cause.** That agent took the source's lineage for its own uploads, and saved a replacement secret.

**Fix.** If the state directory was last written by a release without copied models, and version 1 is a copy, the replacement is deleted. Such an agent had it from its first cycle, so no upload has shown any product.

**Test.** `test_only_a_copied_first_model_excuses_the_lost_secret_of_an_earlier_agent`.

**Rejected.** Clearing the mark for every store with a copied first model. Under 0.5.0 such a store has a real secret, which it can really lose. So a store that has run 0.5.0 in between still needs the deletion of both files.
