# Nothing showed how long a corrupt fragment could have gone unnoticed

**Found by** the project's own review.

**Symptom.** The status exited with 0 whether the scrub had last read the fragments an hour or a month ago.

**Cause.** Only the scrub's position was stored.

**Fix.** A node stores the end time of each pass. The status has the oldest, and `scrub_age_s` for each node.

**Limits.** A corrupt fragment still counts as healthy until it is read. [A shrink](shrink-erases-intact-copies.md) reads all that it keeps.

**Tests.** `tests/server/test_documented_limits.py`.
