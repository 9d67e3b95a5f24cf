"""The parsers and the pure decisions of the continuous backup and the backfill, on generated input."""

import random
from contextlib import suppress

import msgspec
import pytest

from fedkin.ledger.rules.ages import find_age
from fedkin.ledger.rules.backfill import convert_position, list_position_marks
from fedkin.ledger.state import Retention
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.transfer import ExportBase, ExportCursor
from fedkin.server.archive.objects import ArchiveContentError
from fedkin.server.backup.compaction import CompactionPolicy
from fedkin.server.backup.formats import (
    MAX_SEGMENT_BYTES,
    BackupId,
    ClientPage,
    Manifest,
    Predecessor,
    Segment,
    create_object_name,
    decode_block,
    encode_block,
    is_object_name,
)


def create_segment(payload_count, row_bytes, payload_size_bytes=8):
    return Segment(
        create_object_name(1, "segment"),
        1,
        2,
        1,
        2,
        payload_count,
        payload_count * payload_size_bytes,
        1,
        2,
        row_bytes,
        0,
        0.0,
    )


def test_damaged_manifest_is_rejected_and_a_forged_one_names_no_other_directory():
    manifest = Manifest(
        definition_name=create_object_name(1, "definition"),
        predecessor=Predecessor(1, ExportBase(0, 5, 5, 5, []), 3, 7),
        after_upload_id=0,
        cursor=ExportCursor(),
        segments=[create_segment(1, 1)],
    )
    data, generator = msgspec.msgpack.encode(ClientPage([b"row"], manifest)), random.Random(0)

    def change_byte(content):
        content = bytearray(content)
        content[generator.randrange(len(content))] ^= generator.randint(1, 255)
        return bytes(content)

    assert decode_block(encode_block(data, 1), ClientPage).manifest == manifest
    for _ in range(3000):
        with pytest.raises(ArchiveContentError):
            decode_block(change_byte(encode_block(data, 1)), ClientPage)
        with suppress(ArchiveContentError):
            if forged := decode_block(encode_block(change_byte(data)), ClientPage).manifest:
                assert all(map(is_object_name, forged.list_object_names()))


@pytest.mark.parametrize("name", ["a", "a.b", "a._.000000000001"])
@pytest.mark.parametrize("origin_id", ["", "abc", "../é"])
def test_directory_name_identifies_its_backup(name, origin_id):
    backup_id = BackupId(name, origin_id, 7)
    assert "/" not in backup_id.format_name() and BackupId.parse_name(backup_id.format_name()) == backup_id


@pytest.mark.parametrize("payload_size_bytes", [100, 200_000])
def test_merges_bound_the_object_count_and_the_rewritten_bytes(payload_size_bytes):
    policy = CompactionPolicy(FederationSettings(), Retention(), [], 0.0, {}, 0)
    generator, segments, upload_count, rewritten_count = random.Random(0), [], 0, 0
    for _ in range(2000):
        upload_count += (count := generator.randint(1, 3))
        segments.append(create_segment(count, 800 * count, payload_size_bytes))
        for run in list(policy.iterate_rewrites(segments)):
            rewritten_count += (count := sum(each.payload_count for each in run))
            assert count * (payload_size_bytes + 800) <= MAX_SEGMENT_BYTES
            start = segments.index(run[0])
            segments[start : start + len(run)] = [create_segment(count, 800 * count, payload_size_bytes)]
    assert len(segments) <= 48 + 3 * upload_count * payload_size_bytes / MAX_SEGMENT_BYTES
    assert rewritten_count <= 5 * upload_count


@pytest.mark.parametrize("seed", range(20))
def test_reserved_positions_keep_the_order_and_the_ages_of_lineages(seed):
    generator = random.Random(seed)
    positions = sorted(generator.sample(range(1, 10**7), 50))
    ages = list(zip(positions, sorted(generator.sample(range(10**6), 50), reverse=True), strict=True))
    base = ExportBase(0, 1, generator.randrange(10**6, 10**7), generator.choice([10, 10**8]), ages)
    marks = list_position_marks(base)
    source_positions = sorted([*generator.sample(range(1, base.position), 500), base.position])
    converted = [convert_position(marks, 100, each) for each in source_positions]
    assert (
        converted == sorted(converted)
        and 100 < converted[0] <= converted[-1] == 100 + marks[-1].reserved_count
    )
    reserved_ages = [(100 + each.reserved_count, each.age_s) for each in marks[1:]]
    for source_position, position in zip(source_positions, converted, strict=True):
        expected_age_s = (
            find_age(ages, source_position) if source_position <= marks[-2].source_position else 0
        )
        assert find_age(reserved_ages, position) == expected_age_s
