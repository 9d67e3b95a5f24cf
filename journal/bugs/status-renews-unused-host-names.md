# The status renews host names that are no longer used

**Found by** an independent tester (a model) of the last fixes.

**Symptom.** Backups ran under 40 host names, a status under another 60 days later, and backups under 25 more after 60 further days. Only 26 names were used in the last 90 days, but `resume` refused: "more change logs were in use than the cluster can list". Without the status it resumes.

**Cause.** Since c039731, a status under a new host name renews every registration that its log holds, if there are at least 8. The test passes with the admin client of 4fe9aad.

**Fix.** The [limit is removed](log-of-ninth-host-name-is-unlisted.md), so a status renews only its own host name.

**Test.** `test_status_lets_unused_host_names_expire`.
