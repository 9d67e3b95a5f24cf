# A restore does not know of a completed extension

**Found by** two independent testers (models), by reading.

**Symptom.** `PUT /parameters` answered 200 during an outage of the archive, so a restore could lack the extension without a word. And `resume --trust-credentials` did not
name the archive's extensions, or repeat its settings, if the archive lacked the backup's history.

**Cause.** The route did not wait like the other changes, although the command did. `compare_with_chain` returned before it had counted the extensions.

**Fix.** The route answers 202 until the archive has the change. The count precedes the check of the history. Without a common history, the settings that the chain has
changed since the backup's time are repeated. Taking all of the last record's would revert them, since a replacement writes such a record with the outdated values.

**Test.** `test_extension_by_http_is_complete_only_once_it_is_archived` and `test_archive_without_the_history_of_the_backup_still_counts_for_extensions_and_settings` in
`tests/transfer/test_outdated_copies.py`.

**Cost.** The request waits for one write to the archive.

**A bug in this fix.** An independent tester (a model) who read this fix restored and resumed an older file, and then a newer one, which got the older one's settings. The values with which a chain or a saved history
began counted as changes. Only the differences from them do now. `test_newer_file_keeps_its_settings_after_an_older_one_has_served` shows it.
