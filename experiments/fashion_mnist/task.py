"""Fashion-MNIST with the practical non-IID split of the FedAMP paper, and a two-layer CNN."""

import gzip
from pathlib import Path

import numpy as np
import torch

GROUP_SAMPLE_COUNTS = (600, 500, 400, 300, 200)
GROUP_SIZE = 20
TEST_SAMPLE_COUNT = 100
DOMINANT_FRACTION = 0.8
STEP_COUNT = 12
BATCH_SIZE = 50
LEARNING_RATE = 1e-3


def read_split(directory: Path, prefix: str) -> tuple[np.ndarray, np.ndarray]:
    images = gzip.decompress((directory / f"{prefix}-images-idx3-ubyte.gz").read_bytes())
    labels = gzip.decompress((directory / f"{prefix}-labels-idx1-ubyte.gz").read_bytes())
    return (
        np.frombuffer(images, np.uint8, offset=16).reshape(-1, 1, 28, 28),
        np.frombuffer(labels, np.uint8, offset=8),
    )


def assign_samples(labels, sample_counts, generator) -> list[np.ndarray]:
    """Give each client disjoint samples: 80% from its group's two classes and the rest from the others."""
    pools = [generator.permutation(np.flatnonzero(labels == label)).tolist() for label in range(10)]
    assignments = []
    for client, sample_count in enumerate(sample_counts):
        group = client // GROUP_SIZE
        dominant_count = round(sample_count * DOMINANT_FRACTION)
        other_count = sample_count - dominant_count
        other_labels = np.delete(np.arange(10), [2 * group, 2 * group + 1])
        client_labels = [2 * group + index % 2 for index in range(dominant_count)]
        client_labels += [other_labels[(client * other_count + index) % 8] for index in range(other_count)]
        assignments.append(np.array([pools[label].pop() for label in client_labels]))
    return assignments


def create_network() -> torch.nn.Module:
    network = torch.nn.Sequential(
        torch.nn.Conv2d(1, 16, 5, padding=2),
        torch.nn.MaxPool2d(2),
        torch.nn.ReLU(),
        torch.nn.Conv2d(16, 32, 5, padding=2),
        torch.nn.MaxPool2d(2),
        torch.nn.ReLU(),
        torch.nn.Flatten(),
        torch.nn.Linear(7 * 7 * 32, 128),
        torch.nn.ReLU(),
        torch.nn.Linear(128, 10),
    )
    return network.to(memory_format=torch.channels_last)


class FashionMnistTask:
    """Implements `fedkin.simulation.evaluation.task.Task`. The error is 1 minus the accuracy."""

    def __init__(self, directory: Path, seed: int) -> None:
        generator = np.random.default_rng(seed)
        sample_counts = np.repeat(GROUP_SAMPLE_COUNTS, GROUP_SIZE)
        self.client_count = len(sample_counts)
        self._seed = seed
        self._images, self._labels = read_split(directory, "train")
        self._assignments = assign_samples(self._labels, sample_counts, generator)
        self._test_images, self._test_labels = read_split(directory, "t10k")
        test_sample_counts = [TEST_SAMPLE_COUNT] * self.client_count
        self._test_assignments = assign_samples(self._test_labels, test_sample_counts, generator)
        torch.manual_seed(seed)
        self._network = create_network()
        self.initial_parameters = self._copy_parameters()

    def train(self, client_indexes, stacked, round_index):
        models = []
        for row, client in enumerate(client_indexes):
            self._load_parameters(stacked, row)
            optimizer = torch.optim.Adam(self._network.parameters(), LEARNING_RATE)
            generator = np.random.default_rng([self._seed, client, round_index])
            for samples in np.resize(
                generator.permutation(self._assignments[client]), (STEP_COUNT, BATCH_SIZE)
            ):
                optimizer.zero_grad()
                labels = torch.from_numpy(self._labels[samples]).long()
                torch.nn.functional.cross_entropy(
                    self._compute_logits(self._images[samples]), labels
                ).backward()
                optimizer.step()
            models.append(self._copy_parameters())
        return {name: np.stack([model[name] for model in models]) for name in stacked}

    @torch.no_grad()
    def compute_errors(self, stacked):
        errors = []
        for client, samples in enumerate(self._test_assignments):
            self._load_parameters(stacked, client)
            predictions = self._compute_logits(self._test_images[samples]).argmax(dim=1).numpy()
            errors.append((predictions != self._test_labels[samples]).mean())
        return np.array(errors)

    def _compute_logits(self, images: np.ndarray) -> torch.Tensor:
        inputs = (torch.from_numpy(images) / 255 - 0.286) / 0.353
        with torch.autocast("cpu", torch.bfloat16):
            return self._network(inputs.to(memory_format=torch.channels_last)).float()

    def _load_parameters(self, stacked, row: int) -> None:
        self._network.load_state_dict(
            {name: torch.from_numpy(tensor[row]) for name, tensor in stacked.items()}
        )

    def _copy_parameters(self):
        return {name: tensor.numpy().copy() for name, tensor in self._network.state_dict().items()}
