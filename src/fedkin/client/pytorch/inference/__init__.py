"""What `TorchAdapter` does without `keep_module`: it infers which values of the module are newer."""
