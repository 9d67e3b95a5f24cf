"""The parsers of differences and of ranges."""

import contextlib
import functools

import ml_dtypes
import numpy as np
import zstandard

from fedkin.protocol.differences import (
    Base,
    DifferenceDeclinedError,
    decode_difference,
    encode_difference,
    parse_base_header,
)
from fedkin.protocol.errors import InvalidRequestError
from fedkin.protocol.int8 import create_schema
from fedkin.protocol.schema import Schema, compute_digest
from fedkin.server.http.ranges import parse_range

PARAMETERS = {
    "weights": np.ones(130, np.float32),
    "half": np.ones(3, ml_dtypes.bfloat16),
    "running_mean": np.ones(2, np.float64),
    "mask": np.ones(3, np.uint8),
    "count": np.array(7),
    "empty": np.ones(0, np.int16),
}


def create_base(encoding):
    declared = Schema.from_parameters(PARAMETERS)
    schema = create_schema(encoding, declared, declared.pack(PARAMETERS))
    payload = np.random.default_rng(0).integers(256, size=schema.size_bytes, dtype=np.uint8)
    return Base(schema, 1, compute_digest(payload), payload)


def create_difference(base):
    return encode_difference(base, base.schema.header, base.payload // 2)


def check_difference(base, data):
    """A mutation is refused or leaves the payload intact. As residuals and as a payload, any bytes work."""
    size_bytes = base.schema.size_bytes
    with contextlib.suppress(DifferenceDeclinedError):
        assert decode_difference(base, data)[-size_bytes:] == (base.payload // 2).tobytes()
    payload = data[:size_bytes].ljust(size_bytes, b"\x80")
    assert decode_difference(base, encode_difference(base, b"header", payload)) == b"header" + payload
    header = zstandard.compress(b"header")
    with contextlib.suppress(DifferenceDeclinedError):
        decode_difference(
            base, len(header).to_bytes(8, "little") + header + bytes(32) + zstandard.compress(payload)
        )
        raise AssertionError("a wrong digest was accepted")


def check_range(data):
    with contextlib.suppress(InvalidRequestError):
        span = parse_range(data.decode("latin-1"), 1000)
        assert span is None or 0 <= span[0] < span[1] <= 1000


def check_base_header(data):
    with contextlib.suppress(InvalidRequestError):
        version, digest = parse_base_header(data.decode("latin-1"))
        assert 0 <= version < 2**63 and len(bytes.fromhex(digest)) == 32


LINK_TARGETS = {
    **{
        f"difference_{base.schema.encoding}": (
            functools.partial(check_difference, base),
            [create_difference(base)],
        )
        for base in map(create_base, ("float32", "int8"))
    },
    "range": (check_range, [b"bytes=5-700", b"bytes=999-", b"bytes=-10"]),
    "base_header": (check_base_header, [b"12-" + b"ab" * 32]),
}
