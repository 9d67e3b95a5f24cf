"""Fashion-MNIST with the practical non-IID split of the FedAMP paper, and a two-layer CNN."""

import gzip
from pathlib import Path

import jax
import jax.numpy as jnp
import numpy as np
import optax

GROUP_SAMPLE_COUNTS = (600, 500, 400, 300, 200)
GROUP_SIZE = 20
TEST_SAMPLE_COUNT = 100
DOMINANT_FRACTION = 0.8
STEP_COUNT = 12
BATCH_SIZE = 50
OPTIMIZERS = {"adam": optax.adam(1e-3), "sgd": optax.sgd(0.02, momentum=0.9)}
WEIGHT_SHAPES = {"conv1": (25, 16), "conv2": (25 * 16, 32), "dense1": (7 * 7 * 32, 128), "dense2": (128, 10)}


def read_split(directory: Path, prefix: str) -> tuple[np.ndarray, np.ndarray]:
    images = gzip.decompress((directory / f"{prefix}-images-idx3-ubyte.gz").read_bytes())
    labels = gzip.decompress((directory / f"{prefix}-labels-idx1-ubyte.gz").read_bytes())
    return (
        np.frombuffer(images, np.uint8, offset=16).reshape(-1, 28, 28, 1),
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


def compute_logits(parameters, images):
    activations = ((images / 255 - 0.286) / 0.353).astype(jnp.bfloat16)

    def apply_layer(name, inputs):
        weights, bias = (parameters[key].astype(jnp.bfloat16) for key in (name, f"{name}.bias"))
        return inputs @ weights + bias

    for name in ("conv1", "conv2"):
        # A 5 x 5 convolution as a matrix product, which vmap turns into one batched product for all clients.
        size = activations.shape[1]
        padded = jnp.pad(activations, ((0, 0), (2, 2), (2, 2), (0, 0)))
        patches = [padded[:, y : y + size, x : x + size] for y in range(5) for x in range(5)]
        activations = jax.nn.relu(apply_layer(name, jnp.concatenate(patches, axis=-1)))
        activations = activations.reshape(len(images), size // 2, 2, size // 2, 2, -1).max(axis=(2, 4))
    hidden = jax.nn.relu(apply_layer("dense1", activations.reshape(len(images), -1)))
    return apply_layer("dense2", hidden).astype(jnp.float32)


def train_client(optimizer_name, parameters, images, labels):
    optimizer = OPTIMIZERS[optimizer_name]

    def compute_loss(parameters, images, labels):
        return optax.softmax_cross_entropy_with_integer_labels(
            compute_logits(parameters, images), labels
        ).mean()

    def run_step(carry, batch):
        updates, state = optimizer.update(jax.grad(compute_loss)(carry[0], *batch), carry[1])
        return (optax.apply_updates(carry[0], updates), state), None

    return jax.lax.scan(run_step, (parameters, optimizer.init(parameters)), (images, labels))[0][0]


train_clients = jax.jit(jax.vmap(train_client, (None, 0, 0, 0)), static_argnums=0)
predict_labels = jax.jit(
    jax.vmap(lambda parameters, images: compute_logits(parameters, images).argmax(axis=1))
)


class FashionMnistTask:
    """Implements `fedkin.simulation.evaluation.task.Task`. The error is 1 minus the accuracy."""

    def __init__(self, directory: Path, seed: int, optimizer_name: str) -> None:
        generator = np.random.default_rng(seed)
        sample_counts = np.repeat(GROUP_SAMPLE_COUNTS, GROUP_SIZE)
        self.client_count = len(sample_counts)
        self._seed, self._optimizer_name = seed, optimizer_name
        images, labels = read_split(directory, "train")
        self._images, self._labels = jnp.asarray(images), jnp.asarray(labels, jnp.int32)
        self._assignments = assign_samples(labels, sample_counts, generator)
        images, labels = read_split(directory, "t10k")
        test_indexes = np.array(assign_samples(labels, [TEST_SAMPLE_COUNT] * self.client_count, generator))
        self._test_images, self._test_labels = jnp.asarray(images[test_indexes]), labels[test_indexes]
        self.initial_parameters = {}
        for name, shape in WEIGHT_SHAPES.items():
            self.initial_parameters[name] = generator.normal(0, shape[0] ** -0.5, shape).astype(np.float32)
            self.initial_parameters[f"{name}.bias"] = np.zeros(shape[1], np.float32)

    def train(self, client_indexes, stacked, round_index):
        # Padding to the client count keeps one compiled shape.
        rows = np.arange(self.client_count) % len(client_indexes)
        samples = np.array(
            [
                np.resize(
                    np.random.default_rng([self._seed, client, round_index]).permutation(
                        self._assignments[client]
                    ),
                    (STEP_COUNT, BATCH_SIZE),
                )
                for client in client_indexes[rows]
            ]
        )
        padded = {name: tensor[rows] for name, tensor in stacked.items()}
        trained = train_clients(self._optimizer_name, padded, self._images[samples], self._labels[samples])
        return {name: np.asarray(tensor)[: len(client_indexes)] for name, tensor in trained.items()}

    def compute_errors(self, stacked):
        return (np.asarray(predict_labels(stacked, self._test_images)) != self._test_labels).mean(axis=1)
