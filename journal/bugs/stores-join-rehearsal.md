# Real stores upload to a rehearsal

**Found by** an independent tester (a model) who tested an operator's first month with default settings.

**Symptom.** A rehearsal ran on a machine that a resize had removed. 5 of 12 stores that still listed it uploaded there, received its high versions, and were
then locked out of the real cluster. In another run, `client rotate` in a rehearsal overwrote a real credentials file, which a running client adopted.

**Cause.** A rehearsal has the real CA and tokens, and admitted every client.

**Fix.** It answers 503 to every token that was not issued after its `resume`, so real stores fail over. That includes unknown tokens, because a store that was
enrolled after the backup would take 401 as final. `client rotate` overwrites no file that a rehearsal did not write, and none while another cluster serves the
federation.

**Test.** `test_rehearsal_admits_no_real_client_and_overwrites_no_real_file` in `tests/transfer/test_suspended_copies.py`.

**Rejected.** An opt-in header needs a new field in the credentials file and a new client. A rotation already writes a file with the rehearsal's endpoints.

**Cost.** A rehearsal cannot try out real tokens. Each authentication tests one more flag (not measured).
