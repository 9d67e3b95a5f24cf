# A caller names its retries

**Problem.** Equal parameters were a retry until a marker recorded that the caller had the result. No marker is atomic with the return, so a process that was killed just after it repeated
its call as a second upload. The window is wider than that instant: it lasts until the caller has saved its own progress. That repetition and a deliberate second upload look alike.

| Option | Verdict |
|---|---|
| Equal parameters are a retry after an unclean exit | Moves the window, since a program can close the client and then die. It also drops a deliberate repetition after any kill |
| Equal parameters are always a retry | Deletes the markers, but a client with unchanged parameters never gets a new blend |
| An idempotency key in the HTTP API | The sequence already is one. A key would also be metadata that leaves the client |
| `key=`, mapped to a sequence in the state directory | Chosen. No change on the server |

**Details.**

- The state holds a digest of each of the newest 64 keys, at about 200 bytes for each entry. They are counted apart from the 64 undelivered uploads, so calls without a key evict none.
- A key with other parameters raises `KeyConflictError`. Returning the old receipt would suit training that is not deterministic, but a program with a constant key would then never upload again, silently.
- Another key is a new upload even while an equal one is undelivered. A key is assigned to an equal undelivered upload that has none, so a program can start to pass keys during a retry.
- A refused upload releases its key. A lost state directory loses all keys.

The tests are in `tests/client/test_upload_keys.py`.
