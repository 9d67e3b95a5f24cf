# The dashboard misdated rebuilt versions, and hid an unfinished handover

**Found by** an independent tester (a model) who tested the dashboard in Chromium.

The tests are in `tests/dashboard/test_truthful_pages.py`.

| Symptom | Cause | Fix |
|---|---|---|
| A version that was rebuilt after an erasure had the date of the client's old upload | A version has no time, so its own upload's was used | It has that of its newest input, which for a sync is the same upload |
| A handover that may be served nowhere looked finished | Only `/v1/cluster` filled in `pending_moves` | `Node.get_cluster_status` does, and every page has the alert |
| After an erasure by HTTP, a neighbor's page still showed the erased input | The rebuild waited for that client's next read | The page's request makes that read, and so does `client show` |
| A wrong token's message appeared in another tab, or for spaces not at all | The token was shared before it was checked | It is checked first |
| A cleared From kept a hidden limit of 30 days | An empty value meant the default | It now means no limit |
| The oldest retained version had a turnover of 0.0% | No predecessor counted as no change | A dash |
| A suspension was called a restore | The wording | "is suspended" |
| A rejoining node said that the federation did not exist | The cached views read an empty replica | They refuse until the node serves |

A version that `resume` numbers anew has [its own file](resumed-version-counts-in-old-period.md).
