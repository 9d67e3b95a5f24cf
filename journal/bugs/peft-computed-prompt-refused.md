# The refusal of a P-tuning checkpoint named no cause

**Found by** a developer, from the lead that P-tuning models are refused for their tensor names.

**Symptom.** In a federation from `get_peft_model_state_dict`, `TorchAdapter` reported `prompt_embeddings` as missing for P-tuning, projected prefix tuning and cartridges, although the manual said that those names work.
In a federation from `export_parameters`, P-tuning and projected prefixes sync and restart correctly.

**Cause.** PEFT saves only [the encoder's output](peft-prompt-not-found.md), for inference. A blend of outputs determines no parameters of an MLP or LSTM. PEFT's own loader writes it into the encoder's input table, so a trainable model would encode it a second time.

**Fix.** The refusal is right and stays. The error now names the cause and `export_parameters`, and the manual states the exception.

**Test.** `test_computed_prompt_is_refused_with_a_remedy_that_syncs_its_encoder`.
