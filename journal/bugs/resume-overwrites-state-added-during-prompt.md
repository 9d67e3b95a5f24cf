# `resume` overwrites a saved state that was added during its prompt

**Found by** an independent tester (a model) who read the fixes of restores and tried to break them.

**Symptom.** Without an archive, the prompt says that later changes are unknown. An operator who then copied a colleague's saved states beside the admin file, and
confirmed, lost them: their revocation was not repeated, and the file was replaced.

**Cause.** The command read the states before the prompt, and replaced all that it found after the resumption.

**Fix.** It reads them again after the prompt, and fails if they have a change that it has not shown.

**Test.** `test_state_that_is_added_during_the_prompt_is_not_overwritten` in `tests/transfer/test_without_archive.py`.

**Cost.** A second plan and list of clients, unless the archive is complete.
