# One upload with a long safetensors header took 18 times its size

**Found by** an independent tester (a model) who tested the HTTP interface.

**Symptom.** A body of 64 MiB that was all header raised the peak memory by 1.2 GB, and the parser held the GIL for seconds.

**Cause.** Only the body's size was limited. The allowance for the header was never compared with the header's length field.

**Fix.** `load_parameters` compares them before it parses: with the schema's allowance for an upload, and with 4 MiB for initial parameters.

**Test.** `test_long_safetensors_header_is_refused_before_it_is_parsed`.
