# `restore --replace` in a former owner deletes an unarchived upload below the client's highest sequence

**Found by** an independent tester (a model) of restores. Release 0.5.0 has it too.

**Symptom.** Sequences 1 and 3 were archived, and sequence 2 was acknowledged during an outage of the archive. After a take-over, `cluster status` in the former owner named nothing, and `restore --from-archive --replace` deleted the only copy of sequence 2.

**Cause.** [The check](replace-deletes-uploads-of-fenced-owner.md) read only the clients' rows, which an upload with a lower sequence does not change.

**Fix.** It also reads the history after the last continuous backup, and checks each client's last upload there if that is below its highest sequence.
The first attempt stayed refused after `federation backup`, since a suspended federation's file has a time from the same rows. The recorded time of that backup now covers such uploads too.

**Cost.** The check, and a file backup of a suspended federation, each write a checkpoint, and read one row for each upload since that backup. That was not measured.

**What stays.** By the code, such an upload is still missed if the node cannot read its history, or if this copy has never had a continuous backup. In the second case it takes a file backup after the client's highest sequence.

**Test.** `test_restore_in_a_former_owner_keeps_an_unarchived_upload_below_the_highest_sequence`.
