# A failed command in a former owner undoes a later revocation

**Found by** an independent tester (a model) who ran an operator's procedures.

**Symptom.** `client rotate` with the former owner's admin file exited with 1. At a failback, its token outranked the real owner's later revocation, and its change made `restore --replace` refuse.

**Cause.** The command looked for another owner only after the commit.

**Fix.** A rotation looks first. A revocation or erasure is still applied, since it is the only way to end a token before a former owner serves again, and to erase that copy's data.
It no longer prevents a replacement once the real owner has repeated it. Otherwise the refusal names the steps that keep the later uploads. A rotation over plain HTTP is still applied, with the status 202.

**Test.** `test_failed_command_in_a_former_owner_does_not_block_the_failback` in `tests/transfer/test_outdated_copies.py`.
