"""Non-persistent buffers that depend on other state, and unusual frozen layers."""

import pytest

from tests.client.torch_modules import torch

# isort: split
from fedkin.client.pytorch import TorchAdapter, export_parameters
from fedkin.client.pytorch.isolation import UnsavedState


class TiedAutoencoder(torch.nn.Linear):
    def __init__(self):
        super().__init__(4, 4)
        self.register_buffer("decoder_weight", self.weight.detach(), persistent=False)

    def forward(self, inputs):
        return super().forward(inputs) @ self.decoder_weight


class DynamicFrequencies(torch.nn.Module):
    """Like a rotary embedding that rescales its frequencies for the longest sequence so far."""

    def __init__(self):
        super().__init__()
        self.cached_length = 1
        self.register_buffer("frequencies", torch.ones(4), persistent=False)

    def forward(self, length):
        if length > self.cached_length:
            self.cached_length, self.frequencies = length, torch.ones(4) / length
        return self.frequencies


def fit_module(adapter, module):
    inputs = torch.randn(20, 4, generator=torch.Generator().manual_seed(0))

    def compute_loss(module, row_indexes):
        return (module(inputs[row_indexes]) - inputs[row_indexes]).square().mean()

    def train(module, row_indexes):
        module.zero_grad()
        compute_loss(module, row_indexes).backward()
        torch.optim.SGD(module.parameters(), 0.1).step()

    return adapter.fit(train, compute_loss, len(inputs))


def test_view_of_a_parameter_follows_it_after_fit(single_node, create_federation):
    torch.manual_seed(0)
    module = TiedAutoencoder()
    client = create_federation(single_node, export_parameters(module)).create_client()
    fit_module(TorchAdapter(client, module, keep_module=False), module)
    assert module.decoder_weight.data_ptr() == module.weight.data_ptr()


def test_buffer_is_restored_with_the_attribute_that_describes_it():
    layer = DynamicFrequencies()
    buffers = UnsavedState(layer)
    layer(8)
    buffers.restore_values()
    assert [layer(length).tolist() for length in (1, 8)] == [[1] * 4, [1 / 8] * 4]


def test_restored_buffers_still_share_their_storage():
    layer = torch.nn.Module()
    layer.register_buffer("table", torch.zeros(2, 4), persistent=False)
    layer.register_buffer("first_row", layer.table[0], persistent=False)
    buffers = UnsavedState(layer)
    layer.table.add_(5)
    buffers.restore_values()
    layer.table.add_(1)
    assert layer.first_row.tolist() == [1] * 4


@pytest.mark.filterwarnings("ignore:.*torch.jit")
def test_module_with_a_frozen_torchscript_backbone_syncs_and_fits(single_node, create_federation):
    backbone = torch.jit.freeze(torch.jit.script(torch.nn.Linear(4, 4).eval()))
    module = torch.nn.Sequential(backbone, torch.nn.Linear(4, 4))
    client = create_federation(single_node, export_parameters(module)).create_client()
    adapter = TorchAdapter(client, module, keep_module=False)
    assert adapter.sync().receipt.sequence == 1
    assert fit_module(adapter, module).receipt.sequence == 2


@pytest.mark.filterwarnings("ignore:ComplexHalf")
@pytest.mark.parametrize("dtype_name", ["complex32", "float4_e2m1fn_x2"])
def test_fit_accepts_a_frozen_tensor_that_torch_cannot_compare(single_node, create_federation, dtype_name):
    module = torch.nn.Linear(4, 4)
    client = create_federation(single_node, export_parameters(module)).create_client()
    values = torch.ones(8, dtype=torch.uint8).view(getattr(torch, dtype_name))
    module.packed = torch.nn.Parameter(values, requires_grad=False)
    assert fit_module(TorchAdapter(client, module, keep_module=False), module).receipt.sequence == 1
