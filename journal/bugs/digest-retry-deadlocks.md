# A retry with `Fedkin-Digest` deadlocked a client that writes before it reads

**Found by** an independent tester (a model) who tested the HTTP interface.

**Symptom.** The node answers such a retry before the body. With `return=model` and a model above the socket buffers, both sides blocked in
their writes until the reset after `client_timeout_s`. Any early answer, also a 401 or a 503, became a reset if the body took longer than that.

**Cause.** The I/O thread discarded input only after the whole response had been sent, and then for a fixed time.

**Fix.** `_discard_input` also runs while a connection's last response is being sent. The time in which the body arrives extends the
deadline, at most by 1 s for each 16 KB and for 128 MiB, which is the rule for a body that is read.

Discarding alone is not enough for a slow body. The client's window stays closed while it writes, and `TCP_USER_TIMEOUT` resets a
connection with a closed window. So the same extension is applied to that socket option.

Reading the body before the answer would have been simpler, but a client that waits for the answer with its body unsent would hang.

**Cost.** Up to two more system calls for each piece of a discarded body. Not measured. A connection without a token can stay open longer by sending
16 KB/s, and can still be displaced.

**Tests.** `tests/http/test_early_responses.py`, with and without TLS. All failed before, except the one that checks that a trickle extends nothing.
