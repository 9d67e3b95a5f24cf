"""Trains a PyTorch model with BatchNorm as one client of a federation.

    python examples/pytorch_training.py initialize initial.safetensors   # once, at head office
    python examples/pytorch_training.py train store-17.toml state        # on each client

The four lines marked `# fedkin` are all that differs from a local training loop.
"""

import sys

import numpy as np
import torch

from fedkin import Client, save_parameters
from fedkin.client.pytorch import TorchAdapter, export_parameters


def create_module() -> torch.nn.Module:
    return torch.nn.Sequential(
        torch.nn.Linear(8, 32), torch.nn.BatchNorm1d(32), torch.nn.ReLU(), torch.nn.Linear(32, 1)
    )


def load_rows() -> tuple[torch.Tensor, torch.Tensor]:
    """Replace this by the client's own data."""
    inputs = torch.randn(320, 8)
    return inputs, inputs[:, :1] - 2 * inputs[:, 1:2] + 0.3 * torch.randn(320, 1)


def train_module(credentials_path: str, state_directory: str, sync_count: int = 5) -> torch.nn.Module:
    module, (inputs, targets) = create_module(), load_rows()
    optimizer = torch.optim.Adam(module.parameters(), lr=0.01)

    def compute_loss(module: torch.nn.Module, rows: np.ndarray) -> torch.Tensor:
        return torch.nn.functional.mse_loss(module(inputs[rows]), targets[rows])

    def train_epoch(module: torch.nn.Module, rows: np.ndarray) -> None:
        module.train()
        for batch in np.array_split(rows, max(1, len(rows) // 64)):
            optimizer.zero_grad()
            (compute_loss(module, batch) + adapter.compute_proximal_loss()).backward()  # fedkin
            optimizer.step()

    with Client.from_credentials(credentials_path, state_directory) as client:  # fedkin
        adapter = TorchAdapter(client, module, keep_module=False)  # fedkin
        for _ in range(sync_count):
            model = adapter.fit(train_epoch, compute_loss, len(inputs))  # fedkin
            loss = compute_loss(module.eval(), np.arange(len(inputs))).item()
            print(f"version {model.version}: {model.choice.source}, loss {loss:.3f}")
    return module


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["initialize", path]:
            save_parameters(export_parameters(create_module()), path)
        case ["train", credentials_path, state_directory]:
            train_module(credentials_path, state_directory)
        case _:
            sys.exit(__doc__)
