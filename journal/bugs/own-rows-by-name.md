# Matrices named like `member` got own rows

**Found by** the project's own review, and reproduced by an independent tester (a model) who tested the clients.

**Symptom.** `model.parameters` had 0.9 where the blend has 0.19.

**Cause.** `emb` matched inside any word.

**Fix.** The pattern excludes the continuations of common words. Word boundaries would have lost `posemb` and `userEmb`. It remains a rule on names.

**Test.** `test_only_names_of_embeddings_get_own_rows`.
