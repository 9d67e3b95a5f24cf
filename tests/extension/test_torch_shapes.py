"""`TorchAdapter` moves to a larger shape."""

import numpy as np

from tests.client.fixtures import create_federation, single_node
from tests.client.torch_modules import TorchAdapter, export_parameters, torch

__all__ = ["create_federation", "single_node"]


def create_module(row_count, has_head):
    layers = {"embedding": torch.nn.Embedding(row_count, 4), "local": torch.nn.Linear(4, 4)}
    return torch.nn.ModuleDict(layers | ({"head": torch.nn.Linear(4, 1)} if has_head else {}))


def train_module(module):
    with torch.no_grad():
        for tensor in module.parameters():
            tensor += 1


def test_restarted_torch_program_keeps_its_trained_rows_and_local_tensors(single_node, create_federation):
    old, new = create_module(5, False), create_module(8, True)
    federation = create_federation(single_node, export_parameters(old, exclude="local"))
    adapter = TorchAdapter(federation.create_client(), old, keep_module=False)
    train_module(old)
    adapter.sync()
    single_node.admin.extend_federation(
        federation.name, initial := export_parameters(create_module(8, True), exclude="local")
    )
    (client := federation.create_client()).select_shape(export_parameters(new, exclude="local"))
    adapter = TorchAdapter(client, new, keep_module=False)
    assert torch.equal(new.embedding.weight[:5], old.embedding.weight)
    assert torch.equal(new.local.weight, old.local.weight)
    np.testing.assert_array_equal(new.head.weight.detach(), initial["head.weight"])
    train_module(new)
    assert adapter.sync().version == 2
    np.testing.assert_array_equal(
        federation.get_upload(2)["embedding.weight"][5:], initial["embedding.weight"][5:] + 1
    )
