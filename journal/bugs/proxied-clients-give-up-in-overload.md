# Behind nginx, clients gave up in an overload

**Found by** an independent tester (a model) of the changes to admission. Answering 504 for a refused upload behind a proxy had introduced it.

**Symptom.** In a burst of 400 syncs through nginx, 109 and 249 raised `OutcomeUnknownError` after 15 s. With 0.5.0 all succeeded.

**Cause.** nginx removes `Expect`, so every refusal became a 504. Only the code `overloaded` makes a client follow its retry time and wait beyond its timeout, and deployed clients read nothing else.

**Fix.** An overload, a rate limit and a redirect keep their codes, unless the node has applied that sequence. A node without a quorum, which cannot know, still answers 504.

**Cost.** An overloaded node that lags behind an upload's commit can again refuse a proxy's repetition of it. The library does not trust such a refusal.

**Test.** `test_overload_behind_a_proxy_keeps_its_code_unless_the_upload_is_applied`.
