# `select_shape` ignored a replaced credentials file

**Found by** an independent tester (a model) of clients across restores.

**Symptom.** A loop that begins with it raised `AuthenticationError` in every round after a rotation.

**Cause.** It took the directory's lock without the step that reads the file.

**Fix.** It takes the lock like every other call. It costs one `stat`.

**Test.** `test_select_shape_uses_a_replaced_credentials_file`.
