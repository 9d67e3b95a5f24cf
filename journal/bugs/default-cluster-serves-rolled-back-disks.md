# A default cluster serves rolled-back disks

**Found by** an independent tester (a model) who tested an operator's first month with default settings.

**Symptom.** After a plain `cluster init`, all file systems returned to a snapshot. The nodes served at once: an erased client's token and a revoked owner token
worked, and version 2 got a second digest.

**Cause.** Only the archive can tell such a rollback from a restart ([why](file-system-rollback-serves.md)), and `cluster init` created none. `cluster up` and
the tests default to one, so the promise was tested in a configuration that the default command did not produce.

**Fix.** `cluster init` requires `--archive URL` or `--no-archive`, and its refusal says what the second gives up. The choice is recorded as the empty file
`no-archive` in the cluster directory, from which `--replaces` inherits it. It is no setting of `node.toml`, because release 0.5.0 refuses unknown settings and
a node must be able to return to it.

**Test.** `test_init_requires_a_choice_of_archive_which_only_a_recorded_one_replaces` in `tests/transfer/test_statements.py`.

**Cost.** Every script that calls `cluster init` without an archive needs the option. With `--no-archive` the rollback still goes unnoticed until `cluster
status` compares the saved states. Holding every start of all nodes for an operator's command would close that, but turns each power loss into an outage, and
was not built.

The cases that remain open are in [a list of their own](undecidable-restores.md).
