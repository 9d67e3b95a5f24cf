"""Deterministic parameters for fault tests, and their fingerprints."""

import zlib

import msgspec
import numpy as np

from faults.history import Fingerprint
from fedkin.protocol.int8 import EXPONENT_BIAS, VALUES_PER_BLOCK, Int8Schema
from fedkin.protocol.messages import Shape
from fedkin.protocol.schema import Buffer, Bytes, Encoding, Parameters, Schema, compute_digest, view_bytes
from fedkin.protocol.shapes import Shapes, fill_parameters

GROUP_COUNT = 7
_NOISE_OFFSET_COUNT = 2**16


class Workload:
    """One float32 tensor. Clients form `GROUP_COUNT` groups, so every model has several inputs.

    The first extension adds one value, which changes no slice's size. Later ones also add a tensor.
    """

    def __init__(
        self, parameter_count: int, encoding: Encoding = "float32", extension_count: int = 0
    ) -> None:
        generator = np.random.default_rng(0)
        self.parameter_count = parameter_count
        self.initial_parameters = self.create_initial_parameters(0)
        initial = list(map(self.create_initial_parameters, range(extension_count + 1)))
        payloads = [Schema.from_parameters(each).pack(each) for each in initial]
        self.initial_digests = list(map(compute_digest, payloads))
        tensor_lists = [Schema.from_parameters(each).tensors for each in initial]
        self.shapes = Shapes(encoding, list(map(Shape, tensor_lists, self.initial_digests)), payloads[-1])
        self.schema, self.initial_digest = self.shapes.get_schema(0), self.initial_digests[0]
        self.newest_index = 0
        """Of the shapes that the federation is known to have."""
        self._shape_indexes: dict[tuple[str, int], int] = {}
        self._centers = generator.standard_normal((GROUP_COUNT, parameter_count), np.float32)
        self._noise = generator.standard_normal(parameter_count + _NOISE_OFFSET_COUNT, np.float32) / 10
        self._directions = {name: generator.standard_normal(len(each)) for name, each in initial[-1].items()}

    def create_initial_parameters(self, shape_index: int) -> Parameters:
        added_count = max(0, shape_index - 1) * (self.parameter_count // 4 + 1)
        counts = {"weights": self.parameter_count + shape_index + added_count, "added": added_count}
        return {name: np.zeros(count, np.float32) for name, count in counts.items() if count}

    def create_parameters(self, client_id: str, nonce: int) -> Parameters:
        """Return parameters that are distinct for each `client_id` and each `nonce` below 2**24."""
        offset = zlib.crc32(f"{client_id}/{nonce}".encode()) % _NOISE_OFFSET_COUNT
        center = self._centers[get_group_index(client_id)]
        weights = center + self._noise[offset : offset + self.parameter_count]
        weights[0] = nonce / 2**24
        if not (shape_index := self._choose_shape(client_id, nonce)):
            return {"weights": weights}
        initial = self.create_initial_parameters(shape_index)
        noise = {name: np.resize(self._noise[offset:], len(each)) for name, each in initial.items()}
        return fill_parameters({"weights": weights}, noise)

    def create_body(self, client_id: str, nonce: int) -> bytes:
        parameters = self.create_parameters(client_id, nonce)
        schema = self.shapes.get_schema(self._choose_shape(client_id, nonce))
        return schema.header + schema.encode(parameters, client_id, nonce).tobytes()

    def find_schema(self, body: Buffer) -> tuple[int, Schema]:
        """Return the shape index and the schema of a safetensors body. Initial parameters are not encoded."""
        data = view_bytes(body)
        header = msgspec.json.decode(data[8 : len(data) - len(get_payload(data))].tobytes())
        dimensions = {name: tuple(each["shape"]) for name, each in header.items() if name != "__metadata__"}
        for index in range(len(self.initial_digests)):
            for schema in (encoded := self.shapes.get_schema(index)), encoded.declared:
                if dimensions == {tensor.name: tensor.shape for tensor in schema.tensors}:
                    return index, schema
        raise ValueError(f"the body has the tensors {dimensions}")

    def compute_fingerprint(self, body: Buffer) -> Fingerprint:
        """Return the fingerprint of the payload of a safetensors body."""
        payload, (shape_index, schema) = get_payload(body), self.find_schema(body)
        parameters = {name: each.astype(np.float64) for name, each in schema.decode(payload).items()}
        step_norm = 0.0
        if isinstance(schema, Int8Schema):
            steps = 2.0 ** (schema.view_blocks(payload)[:, 0].astype(int) - EXPONENT_BIAS)
            step_norm = float(np.sqrt(VALUES_PER_BLOCK * np.square(steps).sum()))
        *earlier, projection = (self._project_values(parameters, index) for index in range(shape_index + 1))
        # einsum, unlike dot, starts no BLAS threads.
        norm = sum(float(np.einsum("i,i", each, each)) for each in parameters.values()) ** 0.5
        return Fingerprint(compute_digest(payload), projection, norm, step_norm, tuple(earlier))

    def _project_values(self, parameters: Parameters, shape_index: int) -> float:
        spans = {each.name: slice(each.shape[0]) for each in self.shapes.descriptions[shape_index].tensors}
        return sum(
            float(np.einsum("i,i", parameters[name][span], self._directions[name][span]))
            for name, span in spans.items()
        )

    def _choose_shape(self, client_id: str, nonce: int) -> int:
        """Half of the clients follow each extension, and the others vary. A retry keeps its shape."""
        if len(self.initial_digests) == 1:
            return 0
        index = self.newest_index
        if zlib.crc32(client_id.encode()) // GROUP_COUNT % 2:
            index = zlib.crc32(f"{client_id}/{nonce // 8}".encode()) % (index + 1)
        return self._shape_indexes.setdefault((client_id, nonce), index)


def get_group_index(client_id: str) -> int:
    return zlib.crc32(client_id.encode()) % GROUP_COUNT


def get_payload(body: Buffer) -> Bytes:
    data = view_bytes(body)
    return data[8 + int.from_bytes(data[:8].tobytes(), "little") :]
