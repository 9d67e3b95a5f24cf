# The dashboard showed decoding errors, and an erased client's versions

**Found by** an independent tester (a model) who tested the dashboard.

**Symptom.** `?order=foo` or the version `abc` gave a raw decoding error. After an erasure, the versions stayed for 10
s.

**Cause.** The address was passed to the node unchecked. The versions have a slower poll than the heading.

**Fix.** An invalid order, direction or version selects the default. The poll that finds the erasure clears the
versions.

**Test.** `test_invalid_address_shows_the_default_view_and_figures_name_their_scope` and
`test_versions_disappear_with_the_erasure`.
