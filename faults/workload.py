"""Deterministic parameters for fault tests, and their fingerprints."""

import zlib

import numpy as np

from faults.history import Fingerprint
from fedkin.protocol.schema import Buffer, Parameters, Schema, compute_digest, view_bytes

GROUP_COUNT = 7
_NOISE_OFFSET_COUNT = 2**16


class Workload:
    """One float32 tensor. Clients form `GROUP_COUNT` groups, so every model has several inputs."""

    def __init__(self, parameter_count: int) -> None:
        generator = np.random.default_rng(0)
        self.parameter_count = parameter_count
        self.initial_parameters: Parameters = {"weights": np.zeros(parameter_count, np.float32)}
        self.schema = Schema.from_parameters(self.initial_parameters)
        self.initial_digest = compute_digest(self.schema.pack(self.initial_parameters))
        self._centers = generator.standard_normal((GROUP_COUNT, parameter_count), np.float32)
        self._noise = generator.standard_normal(parameter_count + _NOISE_OFFSET_COUNT, np.float32) / 10
        self._direction = generator.standard_normal(parameter_count)

    def create_parameters(self, client_id: str, nonce: int) -> Parameters:
        """Return parameters that are distinct for each `client_id` and each `nonce` below 2**24."""
        offset = zlib.crc32(f"{client_id}/{nonce}".encode()) % _NOISE_OFFSET_COUNT
        center = self._centers[zlib.crc32(client_id.encode()) % GROUP_COUNT]
        weights = center + self._noise[offset : offset + self.parameter_count]
        weights[0] = nonce / 2**24
        return {"weights": weights}

    def create_body(self, client_id: str, nonce: int) -> bytes:
        return self.schema.header + self.create_parameters(client_id, nonce)["weights"].tobytes()

    def compute_fingerprint(self, body: Buffer) -> Fingerprint:
        """Return the fingerprint of the payload of a safetensors body."""
        data = view_bytes(body)
        payload = data[8 + int.from_bytes(data[:8].tobytes(), "little") :]
        values = payload.view(np.float32).astype(np.float64)
        # einsum, unlike dot, starts no BLAS threads.
        projection = float(np.einsum("i,i", values, self._direction))
        return Fingerprint(
            compute_digest(payload), projection, float(np.einsum("i,i", values, values) ** 0.5)
        )
