# A client's latest upload is a neighbor in its new partition

**Found by** the review of release 0.5.0, as a known limit.

**Symptom.** A canary's upload was blended into the default partition's models as soon as the client was moved back.

**Cause.** A partition belonged to the client, and an upload had none.

**Fix.** From level 2 a change stores the client's highest sequence. Uploads up to it are no neighbors, also after a rollback to one of them, a rotation, a restart or a restore. The round kernel includes every profile that it stores, so a rebuilt model excludes the upload again under the same lock. Comparing the upload's time with `partition_time_ms` would have needed no field, but two clocks.

**Cost.** Clients that are moved together are no neighbors of each other until they upload, so their first models have fewer inputs. The effect on the error was not measured. The next upload is still trained from the model of the old partition.

**Test.** `test_upload_from_another_partition_is_no_neighbor`.
