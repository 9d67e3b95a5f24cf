"""Decodes the content coding `fedkin-difference` as docs/api.md specifies it."""

import json

import blake3
import numpy as np
import zstandard

DIGEST_BYTES = 32
BLOCK_BYTES = 64


def decode_difference(base, coded_body):
    """Return the plain body, or raise `ValueError`. No two tensors may have the same dtype."""
    start = 8 + int.from_bytes(coded_body[:8], "little")
    header = decompress_frame(coded_body[8:start])
    residuals = decompress_frame(coded_body[start + DIGEST_BYTES :])
    if len(residuals) != len(base):
        raise ValueError(f"residuals have {len(residuals)} bytes, expected {len(base)}")
    payload = bytearray(len(base))
    for name, tensor in json.loads(header[8:]).items():
        if name != "__metadata__":
            span = slice(*tensor["data_offsets"])
            planes = np.frombuffer(residuals[span], np.uint8)
            if tensor["dtype"] == "U8":
                payload[span] = decode_blocks(base[span], planes)
            else:
                payload[span] = decode_elements(base[span], planes, int(tensor["dtype"][1:]) // 8)
    digest, expected = blake3.blake3(payload).hexdigest(), coded_body[start : start + DIGEST_BYTES].hex()
    if digest != expected:
        raise ValueError(f"difference decodes to the digest {digest}, expected {expected}")
    return header + payload


def decompress_frame(frame):
    try:
        return zstandard.ZstdDecompressor().decompress(frame, allow_extra_data=False)
    except zstandard.ZstdError as error:
        raise ValueError(f"Zstandard frame is invalid: {error}") from error


def decode_elements(base, planes, element_bytes):
    zigzags = np.frombuffer(planes.reshape(element_bytes, -1).T.tobytes(), f"<u{element_bytes}")
    return (np.frombuffer(base, zigzags.dtype) + ((zigzags >> 1) ^ -(zigzags & 1))).tobytes()


def decode_blocks(base, planes):
    blocks = np.frombuffer(base, np.uint8).reshape(-1, BLOCK_BYTES)
    header_residuals, level_residuals = np.split(planes, [2 * len(blocks)])
    headers = blocks[:, :2] + header_residuals.reshape(2, -1).T
    shifts, base_levels = blocks[:, :1].astype(int) - headers[:, :1], blocks[:, 2:].view("i1")
    predictions = np.where(shifts, np.rint(base_levels * 2.0**shifts).clip(-127, 127), base_levels)
    levels = predictions.astype("i1").view("u1") + level_residuals.reshape(len(blocks), -1)
    return np.hstack([headers, levels]).tobytes()
