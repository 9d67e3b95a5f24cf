import tempfile
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.protocol.errors import ConfigurationError
from fedkin.storage.segments import FORMAT_VERSION, HEADER_BYTES, HEADER_DTYPE, Segment
from tests.storage.stores import create_batch, encode_segment

SEGMENT = Segment(7, 12345, Path("unused.segment"))
FRAGMENTS = st.sampled_from([64, 128, 320]).flatmap(lambda size: st.binary(min_size=size, max_size=size))


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.data(), st.lists(FRAGMENTS | st.just(b"FKSR" * 48), min_size=1, max_size=12))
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
    inner, _ = encode_segment(Segment(7, salt, SEGMENT.path), [b"forged.." * 8] * 3)
    data, entries = encode_segment(SEGMENT, [bytes(inner), b"intact.." * 8])
    data[10] ^= 1
    assert SEGMENT.scan_records(bytes(data)).tolist() == entries[1:]


@settings(derandomize=True, deadline=None, max_examples=50)
@given(st.integers(0, 200), st.binary(max_size=30), st.booleans())
def test_damaged_index_file_is_rebuilt(position, noise, is_truncated):
    with tempfile.TemporaryDirectory() as directory:
        segment = Segment.from_number(Path(directory), 1)
        data, entries = encode_segment(segment, [b"fragment" * 8] * 5)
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


def test_future_format_version_is_an_error():
    batch = create_batch({0: b"fragment" * 8})
    batch.compute_checksums()
    batch.buffers[0][:HEADER_BYTES].view(HEADER_DTYPE)["version"] = FORMAT_VERSION + 1
    batch.assign_position(SEGMENT, 0)
    data = batch.buffers[0]
    with pytest.raises(ConfigurationError, match=f"format version {FORMAT_VERSION + 1}"):
        SEGMENT.scan_records(bytes(data))
