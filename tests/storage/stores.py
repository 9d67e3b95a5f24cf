"""Bytes in and out of a `FragmentStore`, whose interface takes arrays and addresses."""

import random

import numpy as np
import pytest

from fedkin.compiled.memory import copy_ranges, get_address
from fedkin.protocol.schema import view_bytes
from fedkin.storage.fragments import FragmentStore
from fedkin.storage.key_table import KEY_DTYPE
from fedkin.storage.records import RecordBatch

FRAGMENT_SIZE = 5056


def create_keys(numbers):
    return np.frombuffer(b"".join(number.to_bytes(16) for number in numbers), KEY_DTYPE)


def create_fragment(number, size=FRAGMENT_SIZE):
    return random.Random(number).randbytes(size)


def create_batch(fragments):
    """`fragments` are by key number."""
    batch = RecordBatch(create_keys(fragments), np.array(list(map(len, fragments.values()))))
    addresses = np.array([get_address(view_bytes(data)) for data in fragments.values()])
    copy_ranges(batch.addresses, addresses, batch.sizes)
    return batch


def encode_segment(segment, fragments):
    """Return the content and the entries of a segment with one batch."""
    batch = create_batch(dict(enumerate(fragments)))
    batch.compute_checksums()
    entries = batch.assign_position(segment, 0).tolist()
    return bytearray(batch.buffers[0][: sum(entries[-1][2:]) + 64]), entries


def open_store(directory, **options):
    return FragmentStore(directory, **{"reserve_bytes": 0, "on_fatal_error": pytest.fail} | options)


def write_fragments(store, numbers, size=FRAGMENT_SIZE):
    store.write_batch(create_batch({number: create_fragment(number, size) for number in numbers}))


def read_all(store):
    keys = store.index.copy_keys()
    fragments = store.read_fragments(keys)
    return {
        int.from_bytes(key): fragments.buffer[fragments.offsets[index] :][: fragments.sizes[index]].tobytes()
        for index, key in enumerate(keys.tolist())
        if fragments.sizes[index]
    }
