# A federation from the PEFT checkpoint of a prompt was refused

**Found by** an independent tester (a model) of the clients, as a lead.

**Symptom.** `TorchAdapter` reported `prompt_embeddings` as missing in the module.

**Cause.** PEFT saves the output of the prompt's encoder, which is none of the module's tensors.

**Fix.** If the encoder is only a table, as in prompt and prefix tuning, the name stands for that table. The output of any other encoder cannot be loaded into it, so that stays an error.

**Test.** `test_federation_of_a_peft_checkpoint_with_a_prompt_is_accepted`.
