"""Writes a `TorchAdapter`'s state directory with the fedkin on `PYTHONPATH`.

    python tests/compatibility/write_torch_fixture.py tests/compatibility/0.4.0-torch

The archive also has `expected.pt`: the initial parameters, the upload and the module's `state_dict`.
"""

import shutil
import sys
import tempfile
from pathlib import Path

import torch

from fedkin.client.pytorch import TorchAdapter, convert_to_state_dict, export_parameters
from fedkin.testing import LocalCluster


def create_module(seed):
    """With one output, the vector `_u` is 1 or -1 from the start, and training does not change it."""
    torch.manual_seed(seed)
    layers = torch.nn.Linear(4, 4), torch.nn.Linear(4, 1)
    module = torch.nn.Sequential(*map(torch.nn.utils.parametrizations.spectral_norm, layers))
    module.register_buffer("class_weights", torch.ones(2))
    return module


def write_fixture(archive_name):
    with LocalCluster(1) as cluster, tempfile.TemporaryDirectory() as directory:
        initial = export_parameters(create_module(0), include_buffers=False)
        cluster.create_federation("example", initial)
        adapter = TorchAdapter(client := cluster.create_client("example", "a"), module := create_module(0))
        optimizer = torch.optim.SGD(module.parameters(), 0.05)
        for _ in range(3):
            module(torch.randn(16, 4)).square().mean().backward()
            optimizer.step()
        upload = convert_to_state_dict(adapter.sync().parameters)
        shutil.copytree(client.directory.path, Path(directory, "state"))
        torch.save(
            (convert_to_state_dict(initial), upload, module.state_dict()), Path(directory, "expected.pt")
        )
        shutil.make_archive(archive_name, "xztar", directory)


if __name__ == "__main__":
    write_fixture(sys.argv[1])
