# Leads of the cluster that are no bugs

| Lead | Evidence |
|---|---|
| After an upgrade from 0.4.0, the status says that the nodes can return until `finalize` | The text had changed before this check. It names "a release of the present level", and 0.4.0 has no level |
