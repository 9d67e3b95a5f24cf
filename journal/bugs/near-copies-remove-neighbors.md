# Near copies among its peers left a client without neighbors

**Found by** the checker of a fault run, as a model that ["lacks a chosen neighbor"](../promise-check.md). It was a known issue of 0.5.0.

**Symptom.** Two clients concurrently upload nearly what the other has uploaded before. The third of their group then gets only its own upload, in 24 of 24 seeded groups of three to five.

**Cause.** A client's noise is measured against its neighbors. Each copy was next to an upload that the other copy then replaced, so both were stored as very precise, and their median was the third client's noise level.

**Fix.** An upload is a near copy if its squared distance from a previous neighbor is under a quarter of both the client's previous noise and its squared update. It measures nothing, so the previous noise stays.
In 12 of those groups, every client then gave its neighbors over half of the weight. The checkers' report is a failure in any run, and no known case of the rule excuses it.

**Failed attempt.** Letting the noise fall by at most 8, 4 or 2 times for each upload. A group of three loses its weights once the level is a third of the truth.

**Cost.** A client that keeps uploading near copies keeps the weight of an ordinary neighbor. Exact copies still get none.

**Test.** `test_near_copies_among_its_peers_leave_a_client_its_neighbors` in `tests/attention/test_independence.py`.
