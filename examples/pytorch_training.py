"""Trains a PyTorch model with BatchNorm as one client of a federation.

    python examples/pytorch_training.py initialize initial.safetensors   # once, at head office
    python examples/pytorch_training.py train store-17.toml state        # on each client

The five lines marked `# fedkin` are all that differs from a local training loop.
"""

import sys

import torch

from fedkin import Client, save_parameters
from fedkin.client.pytorch import TorchAdapter, export_parameters


def create_module() -> torch.nn.Module:
    return torch.nn.Sequential(
        torch.nn.Linear(8, 32), torch.nn.BatchNorm1d(32), torch.nn.ReLU(), torch.nn.Linear(32, 1)
    )


def load_batch() -> tuple[torch.Tensor, torch.Tensor]:
    """Stands in for the client's own data."""
    inputs = torch.randn(64, 8)
    return inputs, inputs[:, :1] - 2 * inputs[:, 1:2]


def train_module(credentials_path: str, state_directory: str, sync_count: int = 5) -> list[float]:
    module = create_module()
    optimizer = torch.optim.Adam(module.parameters(), lr=0.01)
    client = Client.from_credentials(credentials_path, state_directory)  # fedkin
    adapter = TorchAdapter(client, module, proximal_weight=0.01)  # fedkin
    losses = []
    for _ in range(sync_count):
        for _ in range(10):
            inputs, targets = load_batch()
            loss = torch.nn.functional.mse_loss(module(inputs), targets)
            optimizer.zero_grad()
            (loss + adapter.compute_proximal_loss()).backward()  # fedkin
            optimizer.step()
        model = adapter.sync()  # fedkin
        losses.append(loss.item())
        print(f"version {model.version}: {len(model.lineage)} inputs, loss {losses[-1]:.3f}")
    client.close()  # fedkin
    return losses


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["initialize", path]:
            save_parameters(export_parameters(create_module()), path)
        case ["train", credentials_path, state_directory]:
            train_module(credentials_path, state_directory)
        case _:
            sys.exit(__doc__)
