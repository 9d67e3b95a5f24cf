"""Small PyTorch modules and their training. Importing this skips a test file if PyTorch is missing.

Shared helpers belong here: an import from a test file that pytest has skipped raises `ImportError`.
"""

import copy

import pytest

torch = pytest.importorskip("torch")
nn = torch.nn

from fedkin.client.pytorch import TorchAdapter, export_parameters  # noqa: E402


class Network(nn.Module):
    def __init__(self):
        super().__init__()
        self.body = nn.Sequential(nn.Linear(4, 6), nn.BatchNorm1d(6))
        self.head = nn.Linear(6, 1)

    def forward(self, inputs):
        return self.head(self.body(inputs))


def train_module(module, step_count=3):
    optimizer = torch.optim.SGD([item for item in module.parameters() if item.requires_grad], 0.05)
    for _ in range(step_count):
        inputs = torch.randn(16, 4)
        optimizer.zero_grad()
        (module(inputs) - inputs[:, :1]).square().mean().backward()
        optimizer.step()


def copy_state(module):
    """Unlike `state_dict()`, this is no checkpoint."""
    return {
        name: item.detach().clone() for name, item in (*module.named_parameters(), *module.named_buffers())
    }


def assert_state(module, expected):
    torch.testing.assert_close(copy_state(module), expected, rtol=0, atol=0)


def create_checkpoint(module):
    return copy.deepcopy(module.state_dict())


@pytest.fixture
def federation(single_node, create_federation):
    torch.manual_seed(0)
    return create_federation(single_node, export_parameters(Network(), exclude="head"))


def train_and_sync(client, module):
    adapter = TorchAdapter(client, module)
    train_module(module)
    adapter.sync()
    return adapter


def restart(federation, module=None, **options):
    module = module or Network()
    TorchAdapter(federation.create_client(), module, **options)
    return module


def load_checkpoint(checkpoint):
    module = Network()
    module.load_state_dict(checkpoint, strict=False)
    return module


def create_module_with_constant(path, values):
    module = Network()
    module.get_submodule(path).register_buffer("product_bias", torch.tensor(values).expand(2, -1))
    return module


class StateLayer(nn.Module):
    def __init__(self, state):
        super().__init__()
        self.state = state

    def get_extra_state(self):
        return self.state

    def set_extra_state(self, state):
        self.state = state
