# A plain HTTP change ran late behind a proxy

**Found by** the review of the fix for [late changes](../late-changes-and-branches.md#a-late-request).

**Symptom.** A request without preconditions erased a readmitted client, deleted a restored federation or revived a revoked token, long after its sender had repeated it elsewhere.

**Cause.** Only a closed connection showed that the sender had left. A proxy keeps its connection open, or holds the request itself.

**Fix for a paused node.** The kernel knows when a request arrived, even at a stopped process (`tcpi_last_data_recv`). A request that names no state now expects that of its arrival: if the
node has applied an administrator's change of the federation since, it gets a 503. Age alone would not do, since a slow cluster could then never take a change. Requests younger than 0.25 s are
exempt, or a replica's usual lag would refuse consecutive calls to two nodes.

**Fix for a proxy that holds it.** The bytes equal those of a new request, so only the state can tell. Three states show that the same request has been applied and reversed: an erased client
that is readmitted, a federation under a deleted name, and a token that the client has had. There the request needs preconditions. Entries of version 5 keep the last two facts.

**Still open.** A held change of the settings, a held revocation, and a held request that was never repeated.

**Why no safe fix exists.** Let a caller set a value to A, to B, and to A again, each time without preconditions. In another run it sets A and B, and a proxy then delivers the first attempt of A. The cluster
receives the same bytes at the same times in both, so it applies the third request in both or in neither. The API of 0.3.0 requires the first, and switching a setting back is far commoner than a held request. The same
holds for a second revocation, whose refusal would leave a leaked token valid. The three cases above are refused only because their harm cannot be undone and their intended form is rare.
Only a value that the sender chooses can separate the runs, and the preconditions are that value.

**Cost.** The three cases get a 409 even if they are meant. Each client stores up to 8 prefixes of 12 characters.

**Tests.** `tests/transfer/test_plain_http_changes.py`. `test_delayed_copy_of_a_plain_http_change_of_settings_is_refused` is expected to fail.

**Release 0.5.0.** A request without preconditions that shortens a retention now gets 428, and that test passes. See [the control archive](../control-archive.md).

The cases that remain open are in [a list of their own](undecidable-restores.md).
