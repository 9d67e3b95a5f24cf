# An erasure in a test copy reaches the real federation

**Found by** an independent tester (a model) who read the fixes of restores and tried to break them.

**Symptom.** Without an archive, and with both admin files in one directory, a client was erased in a test copy before its second restore. A later `resume` of
the real federation erased it too.

**Cause.** [Merging all saved states](restore-undoes-revocation-by-named-token.md) included the changes of copies that were never resumed, and a rehearsal
removed only those of its last suspension.

**Fix.** A rehearsal removes all such states of its cluster. If the copy is abandoned instead, nothing says whether it was a test, so its erasures need
`--confirm CLIENT_ID` or `--skip-erasure`, and its rollbacks are not repeated.

**Test.** `test_erasure_in_an_unresumed_test_copy_does_not_reach_the_real_one` in `tests/transfer/test_without_archive.py`.

**Second fix.** The first one still repeated such a copy's revocations and rotations, so a real store lost its token, and a test token became valid. They now need the same
decision. Those in the admin file's own directory do not: `--replaces` has put them there, so they are of an earlier attempt to replace the site.
`test_changes_of_an_abandoned_test_copy_need_a_decision` shows it, and that the copy's rollback is not repeated.

**Cost.** A real revocation by a colleague's admin file, in a replacement that was lost before its `resume`, needs one `--confirm`.
