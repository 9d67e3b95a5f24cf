"""Seeded mutations of valid inputs, and the inputs that earlier fuzzing found."""

import asyncio
import random
import tracemalloc

import numpy as np
import pytest
from msgspec.structs import replace

from fedkin.attention.profiles import LINK_COUNT, PROFILE_DTYPE
from fedkin.attention.published_rules import _FEDAGHN_DTYPE
from fedkin.protocol.errors import ConfigurationError
from tests.fuzz.grpc_target import read_calls
from tests.fuzz.targets import TARGETS, create_attention, load_client_state
from tests.ledger.records import LedgerDriver

MUTATION_COUNT = 400
# MessagePack headers of the largest array, map and string, JSON nesting, and extreme numbers.
TOKENS = [
    b"\xdd\xff\xff\xff\xff",
    b"\xdf\xff\xff\xff\xff",
    b"\xdb\xff\xff\xff\xff",
    b"[" * 2000,
    b"\x91" * 2000,
]
TOKENS += [b"\xcf" + b"\xff" * 8, b"\xcb\x7f\xf8" + bytes(6), b"-1", b"1e999", b"9" * 20]


def mutate_input(generator, data):
    for _ in range(generator.randint(1, 3)):
        offset = generator.randrange(len(data) + 1)
        inserted = generator.choice(
            [generator.randbytes(1), generator.randbytes(1), generator.choice(TOKENS)]
        )
        data = data[:offset] + inserted + data[offset + generator.choice([0, 1, 1, 1, len(inserted)]) :]
    return data


@pytest.mark.parametrize("target_name", TARGETS)
def test_mutated_input_is_accepted_or_rejected_within_bounded_memory(target_name):
    check_input, seeds = TARGETS[target_name]
    for seed in seeds:
        check_input(seed)
    generator = random.Random(0)
    tracemalloc.start()
    try:
        for _ in range(MUTATION_COUNT):
            data = mutate_input(generator, generator.choice(seeds))
            check_input(data)
            assert tracemalloc.get_traced_memory()[1] < 2**30, data
    finally:
        tracemalloc.stop()


def test_client_state_with_an_unknown_dtype_is_a_configuration_error():
    _, (seed,) = TARGETS["client_state"]
    with pytest.raises(ConfigurationError, match="I01"):
        load_client_state(seed.replace(b'"I64"', b'"I01"'))


def test_grpc_settings_frame_with_a_partial_setting_ends_the_calls():
    errors = asyncio.run(read_calls(b"\0\0\x05\x04" + bytes(10), 100))
    assert set(errors) == {"the server has sent a SETTINGS frame of 5 bytes"}


def test_profile_with_more_links_than_its_row_holds_is_rejected():
    attention = create_attention("adaptive")
    profile = np.frombuffer(attention.select_neighbors(3, None).profile, PROFILE_DTYPE, count=1).copy()
    profile["link_count"] = LINK_COUNT + 1
    with pytest.raises(ValueError, match="links"):
        attention.set_profile(3, profile.tobytes(), 5)


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf, 3e38, -3e38, -1.0])
def test_profile_with_an_extreme_float_in_any_field_is_rejected_or_usable(value):
    """Most random mutations change a profile's size, which is rejected before any field is read."""
    check_profile, (_, seed) = TARGETS["profile"]
    for dtype, start in ((PROFILE_DTYPE, 0), (_FEDAGHN_DTYPE, PROFILE_DTYPE.itemsize)):
        for field_dtype, offset in dtype.fields.values():
            if field_dtype.base == np.float32:
                end = start + offset + field_dtype.itemsize
                check_profile(seed[: end - 4] + np.float32(value).tobytes() + seed[end:])


@pytest.mark.parametrize(("version", "sketch_offset", "size"), [(1, 192, 2752), (2, 180, 2744)])
def test_old_profile_with_an_invalid_sketch_is_applied_and_is_no_neighbor(version, sketch_offset, size):
    profile = bytearray(version.to_bytes(2, "little").ljust(size, b"\0"))
    profile[sketch_offset + 4 : sketch_offset + 8] = np.float32(np.nan).tobytes()
    driver = LedgerDriver(3)
    driver.apply(replace(driver.create_upload("a", 1, []), profile=bytes(profile)))
    assert driver.federation.clients["a"].upload.sequence == 1

    attention = create_attention("fedamp")
    attention.set_profile(3, bytes(profile), 5)
    assert sorted(attention.select_neighbors(0, None).neighbors) == [1, 2]
    assert attention.select_neighbors(3, None).weights == [1.0]
