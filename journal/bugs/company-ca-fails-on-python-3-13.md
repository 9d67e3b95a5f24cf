# From Python 3.13 on, clients rejected a company's CA

**Found by** an independent tester (a model) who checked outside services and libraries.

**Symptom.** `cluster init --ca-file` accepted a CA without the keyUsage extension, which is the default of `openssl req -x509`. Once a store or workstation had Python 3.13, each request failed with "CA cert does not include key usage extension".

**Cause.** From 3.13, `ssl.create_default_context` sets `VERIFY_X509_STRICT`. The nodes' own contexts do not use that function, so the cluster itself kept working.

**Fix.** `protocol/trust.py` creates the context for clients and for `LocalCluster`, and clears the flag when the credentials pin a CA. Refusing such a CA at `init` would not have helped existing clusters, whose stores have pinned it.

**Cost.** A pinned CA is verified as under Python 3.12: signatures, names, expiry and basic constraints, but not the presence of the extensions that RFC 5280 requires. The system's authorities keep Python's default.

**Test.** `test_clients_accept_a_company_ca_without_key_usage`, under `make test-newest`.
