# Leads on the client library that changed no code

**Found by** independent testers (models) of the client library.

| Lead | Result |
|---|---|
| Frozen `float4` or `complex32` tensors, a buffer without its attribute, a 504 as progress, a refused upload that evicts a key | Already fixed when the leads were written down |
| A scripted module with BatchNorm uploads other bytes under `fit` | TorchScript optimizes a graph after some runs, which changes its rounding. Under `torch.jit.optimized_execution(False)` the uploads are equal |
| `fit` cannot run a module from `torch.export` | Its `eval()` raises, so it has no evaluation mode. The manual says so. It later got a change: `fit` now raises `ConfigurationError` before it uploads (`test_fit_refuses_an_exported_module_before_it_uploads`) |
| A queue of an optimizer's wrapper is rewound | A wrapper's containers are its state, and nothing tells a queue from a list of slow weights |
| An older copy of a state directory continues its sequences after a restore | The same files and status arise from a reboot, where continuing is right, since it shows which uploads are lost. The reused sequences are in neither the cluster nor the copy. The manual says what the report then lacks |
| `convert_to_state_dict` lacks `num_batches_tracked`, which a scripted, exported or fused module requires | It is an upgrade step. Zeros under that name would load everywhere, but silently restart the average of a layer with `momentum=None` at each sync. The error of a missing key is the safer one |
| A repeated `fit` does not see a buffer that was set to its present value | It ends with the buffers of its uploaded pass, as the first attempt would have. That is now the manual's rule |
| `local-tensors.pt` has no copy, and a client that has lost both token files is locked out | Local tensors never leave the client, and a lost secret needs a rotation. Both are in the manual |

A second reader (a model) agreed on the queue and the lost token files. It saw a fix for the other five, of which four are still [open leads](../open-leads-of-0.5.1.md#client-library).
