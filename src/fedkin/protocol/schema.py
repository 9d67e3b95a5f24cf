"""The tensor schema of a federation and the conversion between tensors, payloads and bodies.

A *payload* is the bytes of all tensors in canonical order: by `DTYPES`, then by name. Digests,
fragments and blends are defined on the payload, so the tensor order and the padding of a body do not
matter. A *body* is a safetensors file.
"""

import itertools
import math
import re
from collections.abc import Iterable, Mapping
from typing import Any, Literal, Self, TypeAlias

import blake3
import ml_dtypes
import msgspec
import numpy as np
import safetensors
from numpy.typing import ArrayLike, NDArray

from fedkin.protocol.errors import InvalidUploadError, UploadTooLargeError

Parameters: TypeAlias = dict[str, NDArray[Any]]
Bytes: TypeAlias = NDArray[np.uint8]
Buffer: TypeAlias = bytes | bytearray | memoryview | Bytes
Encoding: TypeAlias = Literal["float32", "int8"]

MAX_PAYLOAD_BYTES = 64 * 2**20
"""In the federation's encoding."""
MAX_DECLARED_BYTES = 248 * 2**20
"""Of the initial parameters, which are never encoded. As `int8`, so many float32 fill the payload limit."""
MAX_TENSOR_COUNT = 2048
MAX_TENSOR_NAME_LENGTH = 200
HEADER_ALLOWANCE_BYTES = 16 * 2**10
MAX_INITIAL_HEADER_BYTES = 4 * 2**20
METADATA_KEY = "fedkin"

# The order is that of the safetensors writer, so its data section is already a payload. Item sizes
# descend, so every element is aligned.
DTYPES: dict[str, np.dtype[Any]] = {
    "U64": np.dtype("<u8"),
    "I64": np.dtype("<i8"),
    "F64": np.dtype("<f8"),
    "F32": np.dtype("<f4"),
    "U32": np.dtype("<u4"),
    "I32": np.dtype("<i4"),
    "BF16": np.dtype(ml_dtypes.bfloat16),
    "F16": np.dtype("<f2"),
    "U16": np.dtype("<u2"),
    "I16": np.dtype("<i2"),
    "I8": np.dtype("i1"),
    "U8": np.dtype("u1"),
    "BOOL": np.dtype("?"),
}
FLOAT_DTYPES = frozenset({"F64", "F32", "BF16", "F16"})
FLOAT_LIMITS = {name: float(ml_dtypes.finfo(DTYPES[name]).max) for name in FLOAT_DTYPES}  # type: ignore[no-untyped-call]
_DTYPE_NAMES = {dtype.name: name for name, dtype in DTYPES.items()}

# The running statistics of batch normalization in PyTorch, Keras and Flax. They are measured in the units
# of the activations and can exceed all trained parameters by orders of magnitude. The pattern is part of the
# format of the encoding `int8`.
_RUNNING_STATISTIC_NAME = re.compile(r"(running|moving)_(mean|var|variance)(:\d+)?$|batch_stats")


class TensorSpec(msgspec.Struct, frozen=True):
    name: str
    dtype: str
    shape: tuple[int, ...]

    def __post_init__(self) -> None:
        if self.dtype not in DTYPES:
            raise ValueError(f"tensor {self.name!r} has the unsupported dtype {self.dtype!r}")

    @property
    def size_bytes(self) -> int:
        return math.prod(self.shape) * DTYPES[self.dtype].itemsize


class Region(msgspec.Struct, frozen=True):
    """The byte range of a payload that holds all tensors of one dtype."""

    dtype: str
    start: int
    stop: int


def view_bytes(buffer: Buffer) -> Bytes:
    return np.frombuffer(buffer, np.uint8)


def get_payload_start(body: bytes | bytearray) -> int:
    """Return the offset of a body's data section, which follows the header and its 8-byte size."""
    return 8 + int.from_bytes(body[:8], "little")


def get_max_initial_body_bytes(encoding: Encoding) -> int:
    return MAX_INITIAL_HEADER_BYTES + (MAX_DECLARED_BYTES if encoding == "int8" else MAX_PAYLOAD_BYTES)


def compute_digest(payload: Buffer) -> str:
    """Return the hexadecimal BLAKE3 hash of a payload."""
    return blake3.blake3(view_bytes(payload).data).hexdigest()


class Schema:
    """Tensor names, dtypes and shapes, with their offsets in the payload."""

    encoding: Encoding = "float32"
    upload_hint = ""
    """Appended to the error for an upload with another size or other tensors."""

    def __init__(self, tensors: Iterable[TensorSpec]) -> None:
        self.tensors = self._order_tensors(tensors)
        self.metadata: dict[str, str] = {}
        """What the metadata of a model says about the encoding."""
        self.offsets: dict[str, tuple[int, int]] = {}
        self.regions: list[Region] = []
        offset = 0
        for dtype, group in itertools.groupby(self.tensors, key=lambda tensor: tensor.dtype):
            region_start = offset
            for tensor in group:
                self.offsets[tensor.name] = (offset, offset + tensor.size_bytes)
                offset += tensor.size_bytes
            self.regions.append(Region(dtype, region_start, offset))
        self.size_bytes = offset
        self.float_regions = [region for region in self.regions if region.dtype in FLOAT_DTYPES]
        self._header_json = msgspec.json.encode(
            {
                tensor.name: {
                    "dtype": tensor.dtype,
                    "shape": tensor.shape,
                    "data_offsets": self.offsets[tensor.name],
                }
                for tensor in self.tensors
            }
        )
        self.header = _frame_header(self._header_json)
        self.max_body_bytes = 2 * len(self.header) + HEADER_ALLOWANCE_BYTES + self.size_bytes

    @classmethod
    def from_parameters(cls, parameters: Mapping[str, ArrayLike]) -> Self:
        """Derive the schema of a new federation, and check the limits that hold for every encoding."""
        if len(parameters) > MAX_TENSOR_COUNT:
            raise InvalidUploadError(f"model has {len(parameters)} tensors; the limit is {MAX_TENSOR_COUNT}")
        schema = cls(_describe_tensor(name, np.asarray(value)) for name, value in parameters.items())
        if schema.size_bytes > MAX_DECLARED_BYTES:
            raise UploadTooLargeError(
                f"model has {schema.size_bytes} bytes; the limit is {MAX_PAYLOAD_BYTES} in the federation's "
                f"encoding, and {MAX_DECLARED_BYTES} before it"
            )
        if not any(region.stop > region.start for region in schema.float_regions):
            raise InvalidUploadError("model has no floating-point parameter")
        return schema

    @property
    def declared(self) -> "Schema":
        """The tensors that callers pass and get."""
        return self

    def list_trained_tensors(self) -> list[TensorSpec]:
        """Return the nonempty float tensors, without running statistics unless there are no others."""
        floats = [tensor for tensor in self.tensors if tensor.dtype in FLOAT_DTYPES and tensor.size_bytes]
        return [tensor for tensor in floats if not _RUNNING_STATISTIC_NAME.search(tensor.name)] or floats

    def encode(self, parameters: Mapping[str, ArrayLike], client_id: str, sequence: int) -> Bytes:
        """Return the valid payload of declared tensors. The same arguments give the same bytes."""
        payload = self.pack(parameters)
        self.check_finite(payload)
        return payload

    def decode(self, payload: Buffer) -> Parameters:
        """Return the declared tensors of a valid payload."""
        return self.unpack(payload)

    def check_parameters(self, parameters: Mapping[str, ArrayLike]) -> Parameters:
        """Return `parameters` as arrays. Raises `InvalidUploadError` if they differ from the schema."""
        missing_names = sorted(self.offsets.keys() - parameters.keys())
        unexpected_names = sorted(map(str, parameters.keys() - self.offsets.keys()))
        if missing_names or unexpected_names:
            raise InvalidUploadError(
                f"tensor names differ from the schema: missing {missing_names[:10]}, unexpected "
                f"{[name[:MAX_TENSOR_NAME_LENGTH] for name in unexpected_names[:10]]}{self.upload_hint}"
            )
        arrays = {}
        for expected in self.tensors:
            array, dtype = np.asarray(parameters[expected.name]), DTYPES[expected.dtype]
            if array.shape != expected.shape:
                raise InvalidUploadError(
                    f"tensor {expected.name!r} has shape {array.shape}, expected {expected.shape}"
                )
            if array.dtype != dtype and array.dtype.name != dtype.name:
                raise InvalidUploadError(
                    f"tensor {expected.name!r} has dtype {array.dtype.name}, expected {dtype.name}"
                )
            arrays[expected.name] = array
        return arrays

    def pack(self, parameters: Mapping[str, ArrayLike]) -> Bytes:
        """Return the payload of `parameters`. Raises `InvalidUploadError` if they differ from the schema."""
        arrays = self.check_parameters(parameters)
        payload = np.empty(self.size_bytes, np.uint8)
        for name, target in self.unpack(payload).items():
            target[...] = arrays[name]
        return payload

    def unpack(self, payload: Buffer) -> Parameters:
        """Return the tensors of a payload as views of it."""
        data = view_bytes(payload)
        return {
            tensor.name: data[slice(*self.offsets[tensor.name])]
            .view(DTYPES[tensor.dtype])
            .reshape(tensor.shape)
            for tensor in self.tensors
        }

    def check_finite(self, payload: Buffer) -> None:
        """Raise `InvalidUploadError`, naming the tensor, if the payload holds NaN or infinity."""
        data = view_bytes(payload)
        if all(
            np.isfinite(data[region.start : region.stop].view(DTYPES[region.dtype])).all()
            for region in self.float_regions
        ):
            return
        name = next(name for name, array in self.unpack(data).items() if not np.isfinite(array).all())
        raise InvalidUploadError(f"tensor {name!r} contains NaN or infinity")

    def check_body_size(self, size_bytes: int) -> None:
        if size_bytes > self.max_body_bytes:
            raise UploadTooLargeError(
                f"body has {size_bytes} bytes; the limit is {self.max_body_bytes}{self.upload_hint}"
            )

    def parse_body(self, body: Buffer) -> Bytes:
        """Return the payload of a safetensors body. Metadata in the body is discarded."""
        data = view_bytes(body)
        header_size = len(self.header)
        if len(data) == header_size + self.size_bytes and data[:header_size].tobytes() == self.header:
            return data[header_size:]
        self.check_body_size(len(data))
        return self.pack(load_parameters(data.tobytes(), self.max_body_bytes - self.size_bytes))

    def create_header(self, metadata: bytes, *, is_initial: bool = False) -> bytes:
        """Return a safetensors header with `metadata` under `METADATA_KEY`. The payload follows it.

        With `is_initial` that payload is the initial parameters, which are never encoded.
        """
        entry = msgspec.json.encode({"__metadata__": {METADATA_KEY: metadata.decode(), **self.metadata}})
        return _frame_header(entry[:-1] + b"," + (self.declared if is_initial else self)._header_json[1:])

    def _order_tensors(self, tensors: Iterable[TensorSpec]) -> list[TensorSpec]:
        dtype_order = list(DTYPES)
        return sorted(tensors, key=lambda tensor: (dtype_order.index(tensor.dtype), tensor.name))


def load_parameters(body: bytes, max_header_bytes: int | None = None) -> Parameters:
    """Parse any safetensors body. Unlike `safetensors.numpy.load`, this supports bfloat16.

    The parser holds the GIL, and takes up to 18 times the header's size.
    """
    if max_header_bytes and max_header_bytes < (header_bytes := int.from_bytes(body[:8], "little")) < len(
        body
    ):
        raise InvalidUploadError(
            f"safetensors header has {header_bytes} bytes; the limit is {max_header_bytes}"
        )
    try:
        tensors = safetensors.deserialize(body)  # type: ignore[no-untyped-call]
    except safetensors.SafetensorError as error:
        raise InvalidUploadError(
            f"body of {len(body)} bytes is truncated or not a safetensors file: {str(error)[:300]}"
        ) from error
    parameters = {}
    for name, tensor in tensors:
        try:
            parameters[name] = np.frombuffer(tensor["data"], DTYPES[tensor["dtype"]]).reshape(tensor["shape"])
        except (KeyError, ValueError) as error:
            raise InvalidUploadError(
                f"tensor {name[:MAX_TENSOR_NAME_LENGTH]!r} has an unsupported dtype or shape: "
                f"{tensor['dtype']} {tensor['shape'][:10]}"
            ) from error
    return parameters


def _describe_tensor(name: str, array: NDArray[Any]) -> TensorSpec:
    if not isinstance(name, str) or not 1 <= len(name) <= MAX_TENSOR_NAME_LENGTH or name == "__metadata__":
        raise InvalidUploadError(
            f"tensor name {str(name)[:80]!r} is invalid: expected a string of 1 to "
            f"{MAX_TENSOR_NAME_LENGTH} characters other than '__metadata__'"
        )
    if array.dtype.name not in _DTYPE_NAMES:
        raise InvalidUploadError(f"tensor {name!r} has the unsupported dtype {array.dtype.name}")
    return TensorSpec(name, _DTYPE_NAMES[array.dtype.name], array.shape)


def _frame_header(header_json: bytes) -> bytes:
    padded = header_json + b" " * (-len(header_json) % 8)
    return len(padded).to_bytes(8, "little") + padded
