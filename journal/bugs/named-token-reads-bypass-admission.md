# Unread responses to a viewer counted toward no limit

**Found by** an independent tester (a model) who tested access and admission.

**Symptom.** One federation's viewer requested its client list on 1,100 connections. The node grew by 824 MiB with a `max_admitted_bytes` of 64 MiB, and closed every new connection.

**Cause.** Each route had to admit its own response, and only the downloads did. The responses were [protected](one-client-holds-all-connections.md) nevertheless.

**Fix.** The guard admits the response of every `GET` that it authorizes, if that exceeds the connection's buffer of 64 KiB. Smaller ones can be displaced.

**Cost.** Under overload, a large list can get 503 after the node has built it.

**Tests.** `test_unread_responses_to_a_viewer_stay_within_max_admitted_bytes`, and that of the linked bug.
