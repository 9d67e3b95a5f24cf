# Leads on the client library and its adapters

**Found by** independent testers (models) of the clients and of their fixes, who had no time to show them.

| Lead | Verdict |
|---|---|
| A saved upload is reported as refused in a new process | [Already fixed](saved-upload-reported-as-refused.md) (`test_saved_upload_is_not_reported_as_refused`) |
| A retry is a second upload if another call has completed it | [Already fixed](retry-after-get-model-applied-twice.md) (`test_retry_is_applied_once_whichever_call_completed_it`) |
| `cloud_parameters` follows training | [Already fixed](cloud-parameters-follow-training.md) (`test_training_in_place_does_not_change_the_cloud_parameters`) |
| `int8` changes unchanged values | [Already fixed](int8-changes-unchanged-values.md) (`test_unchanged_values_are_exact`) |
| PEFT's `prompt_embeddings` is not found | [Shown and fixed](peft-prompt-not-found.md) |
| `own-rows.bin` is written in place and not synced | [Already fixed](own-rows-lost.md): it is staged, synced and renamed. No test cuts the power |
| `find_own_rows` accepts a cosine of -0.8 | Refuted as a fault. The neighbors hold older copies of an own row, so the blend can move back along it. With a signed cosine, `experiments.weighting.own_rows` has 0.29 on own rows instead of 0.21 to 0.22 |
| The scales of a dynamically quantized backbone are exported | Already fixed (`test_dynamically_quantized_backbone_stays_local`) |
| A read behind two load balancers waits 10 s | [Shown and fixed](read-stalls-behind-two-balancers.md) |
| Hanging DNS lookups block state writes | Already fixed (`test_state_is_written_while_dns_lookups_hang`) |
| The file lock stays held after a cancellation until the loop runs again | Already fixed (`test_write_of_a_cancelled_call_releases_the_lock_without_the_loop`) |
| No test has the server's message for blocks of other initial parameters | Already fixed (`test_malformed_uploads_are_refused_and_change_nothing`) |
| A saved JAX leaf ignores the template's shape | [Intended](jax-counter-with-another-shape.md) (`test_counter_that_has_grown_is_synced_and_restored`) |
| Arrays that change during `AsyncClient.sync` | [Shown and fixed](parameters-changed-during-sync.md) |
| `get_model()` raises while full disks, or a proxy's 413 after the body, block a pending upload | True by reading, and intended: a model without that upload would [lose its training](get-model-skips-pending-upload.md). A proxy's page does not show that no node has the body. The error is retryable |
| A running client does not notice that its directory was restored | Already fixed for copies, and [now also for a rollback](version-goes-backward.md) |
| A running client fills a gap that another copy's refusal left | Shown, and as documented: its upload 2 got a receipt and the model of the other copy's upload 3, and its next upload was 4. It is the same result as if the other copy had uploaded an instant later, and resending would apply it twice |
| A local buffer that grows is not restored | Already fixed (`test_buffers_that_training_creates_or_resizes_are_restored`) |
| A restored body gets a later head, and replaces a newer checkpoint | [Shown and fixed](restored-body-with-later-head.md) |
| Objects from `get_extra_state()` are not saved | [Shown and fixed](extra-state-not-saved.md) |
| With a full state disk a checkpoint is not recorded, and then replaced | Refuted by a run with the log on `/dev/full`: the restart raises and names `keep_module`. It is then a checkpoint without a record, with [the same open cases](../adapter-restarts.md) |
| Without local tensors, `keep_unsaved_tensors` is needed at every start | Already fixed: an existing file is always replaced. A run needed it once |
| A kept module's trained buffers count as constants | [Shown and open](pretrained-statistics-lost-at-restart.md) for the program's own buffers (`test_buffer_that_was_fitted_before_the_adapter_survives_a_restart`) |
| An old checkpoint without a record raises at every start | Shown, and intended: its age stays unknown, and `keep_module=False` decides for every start |
| A forward pass after loading a checkpoint loses its running statistics | [Shown and fixed](forward-pass-loses-checkpoint-statistics.md) |
| A buffer that the program computes from its data raises at each restart | [Shown and fixed](class-weights-block-restart.md) for a loss. Intended for an input scaler, which the saved parameters depend on |

A later tester of these fixes found [pretrained statistics that were kept](pretrained-statistics-replace-recalibrated.md), [an emptied extra state](sync-empties-extra-state.md), [one that was not restored](extra-state-becomes-tensor.md),
needless errors [after an erasure](rebuilt-model-refuses-second-adapter.md) and [for a seeded start](seeded-start-refused.md), and [a gap in the fault checker](checker-accepts-impossible-closed-gap.md).
