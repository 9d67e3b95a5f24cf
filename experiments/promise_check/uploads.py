"""Uploads as a function of (client_id, sequence, variant), and their blends as docs/api.md defines them."""

import zlib

import blake3
import numpy as np
import safetensors.numpy

GROUP_COUNT = 3
NOISE_OFFSET_COUNT = 2**20
LEVELS_PER_BLOCK = 62


def compute_digest(tensor):
    return blake3.blake3(tensor.tobytes()).hexdigest()


def get_group(client_id):
    """Clients of one group upload the same center plus noise of a tenth of its size."""
    return zlib.crc32(client_id.encode()) % GROUP_COUNT


class Float32Uploads:
    def __init__(self, parameter_count):
        generator = np.random.default_rng(7)
        self.initial = generator.standard_normal(parameter_count, np.float32) / 100
        self.tensor_name = "w"
        self.centers = generator.standard_normal((GROUP_COUNT, parameter_count), np.float32)
        self.noise = generator.standard_normal(parameter_count + NOISE_OFFSET_COUNT, np.float32) / 10
        self.keys_by_digest = {}

    def create_tensor(self, client_id, sequence, variant):
        key_hash = blake3.blake3(f"{client_id}/{sequence}/{variant}".encode()).digest(8)
        offset = int.from_bytes(key_hash) % NOISE_OFFSET_COUNT
        values = self.centers[get_group(client_id)] + self.noise[offset:][: self.initial.size]
        values[0] = (2 * sequence + variant) % 2**16 / 2**16
        return values

    def create_body(self, *key):
        tensor = self.create_tensor(*key)
        digest = compute_digest(tensor)
        self.keys_by_digest[digest] = key
        return safetensors.numpy.save({self.tensor_name: tensor}), digest

    def compute_blend_digest(self, lineage):
        """Return the digest of the lineage's blend, or None if an input was never sent."""
        if any(entry["digest"] not in self.keys_by_digest for entry in lineage):
            return None
        tensors = [self.create_tensor(*self.keys_by_digest[entry["digest"]]) for entry in lineage]
        return compute_digest(self.blend_tensors(tensors, [entry["weight"] for entry in lineage]))

    def blend_tensors(self, tensors, weights):
        terms = (np.float64(weight) * tensor for tensor, weight in zip(tensors, weights, strict=True))
        return sum(terms, next(terms)).astype(np.float32)


class Int8Uploads(Float32Uploads):
    def __init__(self, parameter_count):
        super().__init__(parameter_count)
        self.tensor_name = f"fedkin.int8.v1.{compute_digest(self.initial)[:16]}"

    def create_tensor(self, client_id, sequence, variant):
        values = super().create_tensor(client_id, sequence, variant)
        values = np.pad(values, (0, -values.size % LEVELS_PER_BLOCK)).reshape(-1, LEVELS_PER_BLOCK)
        exponents = 95 + (values[:, 1:2] > 0)
        levels = np.rint(values * np.float32(2) ** (100 - exponents).astype(np.float32)).clip(-127, 127)
        nonces = np.full_like(exponents, (2 * sequence + variant) % 128)
        return np.hstack(
            [exponents.astype(np.uint8), nonces.astype(np.uint8), levels.astype("i1").view("u1")]
        )

    def blend_tensors(self, tensors, weights):
        if len(tensors) == 1:
            return tensors[0]
        integer_weights = [round(weight * 2**17) for weight in weights[1:]]
        total = np.zeros((len(tensors[0]), LEVELS_PER_BLOCK), np.float32)
        for blocks, weight in zip(tensors, [2**17 - sum(integer_weights), *integer_weights], strict=True):
            total = (total + blocks[:, 2:].view("i1") * (weight * 2 ** (blocks[:, :1] - 126.0))).astype("f4")
        differences = 512 * total.astype(np.float64)
        least_steps = np.maximum(np.abs(differences).max(axis=1, keepdims=True) / (127 + 2**-12), 2.0**-100)
        exponents = np.minimum(np.ceil(np.log2(least_steps)) + 100, 222)
        offsets = np.arange(tensors[0].size, dtype=np.uint32).reshape(-1, 64)[:, 2:]
        hashes = (offsets + np.uint32(sum(each**2 for each in integer_weights) % 2**32)) * np.uint32(
            0x9E3779B1
        )
        nonces = tensors[0][:, 1:2] & 127
        hashes = (hashes ^ hashes >> 15) * np.uint32(0x85EBCA6B) + (nonces.astype(np.uint32) << 25)
        levels = (np.trunc(differences / 2 ** (exponents - 100) * 2**16) + (hashes >> 16)) // 2**16
        return np.hstack([exponents.astype(np.uint8), nonces, levels.clip(-127, 127).astype("i1").view("u1")])


UPLOAD_CLASSES = {"float32": Float32Uploads, "int8": Int8Uploads}
