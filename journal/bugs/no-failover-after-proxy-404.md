# A proxy's own 404 page prevented failover

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** Half of the clients failed on every call, although their other endpoint worked.

**Cause.** A status below 500 without a fedkin body was permanent.

**Fix.** Any answer that is not fedkin's, including JSON with an unknown code, is a failure of that endpoint.

**Cost.** A wrong URL is reported only after `timeout_s`.

**Test.** `test_own_error_page_of_a_proxy_leads_to_the_next_endpoint`.
