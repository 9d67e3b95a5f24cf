import random
import tempfile
from collections import Counter
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.protocol.errors import ConfigurationError
from fedkin.storage import segments
from fedkin.storage.index import FragmentIndex, Location
from fedkin.storage.segments import ENTRY_DTYPE, HEADER_BYTES, Segment, get_record_size

SEGMENT = Segment(7, 12345, Path("unused.segment"))


def encode_segment(segment, fragments):
    data = bytearray(sum(get_record_size(len(fragment)) for fragment in fragments))
    entries, offset = [], 0
    for number, fragment in enumerate(fragments):
        key = number.to_bytes(16)
        entries.append((key, segment.number, offset, len(fragment)))
        offset += segment.encode_record(memoryview(data)[offset:], offset, key, [memoryview(fragment)])
    return data, entries


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.data(), st.lists(st.binary(max_size=300) | st.just(b"FKSR" * 40), min_size=1, max_size=12))
def test_scan_returns_exactly_the_undamaged_records(data, fragments):
    original, entries = encode_segment(SEGMENT, fragments)
    damaged = bytearray(original)
    positions = st.integers(0, len(original) - 1)
    for position, noise in data.draw(st.lists(st.tuples(positions, st.binary(max_size=80)), max_size=3)):
        damaged[position : position + len(noise)] = noise
    for position in data.draw(st.lists(positions, max_size=3)):
        damaged[position] ^= 1 << position % 8
    del damaged[data.draw(st.just(len(damaged)) | positions) :]

    spans = [slice(offset, offset + HEADER_BYTES + size) for _, _, offset, size in entries]
    expected = [entry for entry, span in zip(entries, spans, strict=True) if damaged[span] == original[span]]
    assert SEGMENT.scan_records(bytes(damaged)).tolist() == expected


@pytest.mark.parametrize("salt", [SEGMENT.salt, 999])
def test_records_inside_a_fragment_are_not_recovered(salt):
    inner, _ = encode_segment(Segment(7, salt, SEGMENT.path), [b"forged"] * 3)
    data, entries = encode_segment(SEGMENT, [bytes(inner), b"intact"])
    data[10] ^= 1
    assert SEGMENT.scan_records(bytes(data)).tolist() == entries[1:]


@settings(derandomize=True, deadline=None, max_examples=50)
@given(st.integers(0, 200), st.binary(max_size=30), st.booleans())
def test_damaged_index_file_is_rebuilt(position, noise, is_truncated):
    with tempfile.TemporaryDirectory() as directory:
        segment = Segment.from_number(Path(directory), 1)
        data, entries = encode_segment(segment, [b"fragment"] * 5)
        segment.path.write_bytes(data)
        assert segment.load_entries().tolist() == entries
        original = segment.index_path.read_bytes()
        tail = b"" if is_truncated else original[position + len(noise) :]
        segment.index_path.write_bytes(original[:position] + noise + tail)
        assert segment.load_entries().tolist() == entries
        assert segment.index_path.read_bytes() == original


def test_index_file_saves_the_scan_unless_the_segment_was_truncated(tmp_path):
    segment = Segment.from_number(tmp_path, 1)
    data, entries = encode_segment(segment, [bytes(64)] * 3)
    segment.path.write_bytes(data)
    segment.load_entries()
    segment.path.write_bytes(bytes(len(data)))
    assert segment.load_entries().tolist() == entries
    segment.path.write_bytes(data[:-1])
    assert segment.load_entries().tolist() == entries[:2]


def test_future_format_version_is_an_error(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(segments, "FORMAT_VERSION", 2)
        data, _ = encode_segment(SEGMENT, [b"fragment"])
    with pytest.raises(ConfigurationError, match="format version 2"):
        SEGMENT.scan_records(bytes(data))


@pytest.mark.parametrize("seed", range(3))
def test_index_behaves_like_a_dictionary(seed):
    generator = random.Random(seed)
    keys = [generator.randbytes(16) for _ in range(10_000)] + [n.to_bytes(16) for n in range(10_000)]

    def create_location():
        return Location(generator.randrange(5, 30), generator.choice([0, 64]), generator.randrange(200))

    entries = [(generator.choice(keys), *create_location()) for _ in range(20_000)]
    expected = {key: Location(*location) for key, *location in entries}
    index = FragmentIndex(np.array(entries, ENTRY_DTYPE))
    for key in generator.choices(keys, k=10_000):
        if generator.random() < 0.5:
            expected[key] = create_location()
            index.set_location(key, expected[key])
        else:
            expected.pop(key, None)
            index.remove_key(key)

    assert [index.get_location(key) for key in keys] == [expected.get(key) for key in keys]
    assert sorted(index.iterate_keys()) == sorted(expected)
    live_bytes = Counter()
    for location in expected.values():
        live_bytes[location.segment] += get_record_size(location.size)
    assert index.live_bytes == live_bytes
