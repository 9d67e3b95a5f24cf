"""A changed object of the archive is rejected, or decodes to a value that survives another encoding."""

import random
from contextlib import suppress

import pytest

from fedkin.ledger.records import ArchiveRecord, ChainClaimRecord
from fedkin.protocol.archive import (
    ArchiveIdentity,
    DamagedObjectError,
    WriterProgress,
    WriterStart,
    decode_object,
    encode_object,
    get_chain_prefix,
)
from fedkin.protocol.schema import compute_digest
from tests.fuzz.test_parsers import mutate_input
from tests.ledger.records import LedgerDriver


def create_control_record():
    driver = LedgerDriver(1)
    driver.apply(ArchiveRecord(0, "a" * 32, "cluster", "b" * 32))
    driver.apply(ChainClaimRecord("f", "a" * 32, 0, 0, (0, 0)))
    return driver.federation.lifecycle.chain.intent


VALUES = [
    create_control_record(),
    ArchiveIdentity("a" * 32),
    WriterStart("n"),
    WriterProgress(1, 2, 3, 2.0, 4),
]


@pytest.mark.parametrize("value", VALUES, ids=lambda value: type(value).__name__)
def test_mutated_object_is_rejected_or_valid(value):
    generator, content, value_type = random.Random(0), encode_object(value), type(value)
    assert decode_object(content, value_type) == value
    for _ in range(5000):
        with suppress(DamagedObjectError):
            assert decode_object(mutate_input(generator, content), value_type) == value
        line = mutate_input(generator, content.partition(b"\n")[0])
        try:  # With a matching digest, the input reaches the decoder.
            decoded = decode_object(b"%s\n%s" % (line, compute_digest(line).encode()), value_type)
        except DamagedObjectError:
            continue
        assert decode_object(encode_object(decoded), value_type) == decoded


def test_object_of_a_later_format_is_rejected():
    with pytest.raises(DamagedObjectError, match="format_version"):
        decode_object(encode_object(WriterStart("n", format_version=2)), WriterStart)


def test_origin_id_of_an_import_is_one_distinct_component_of_the_key():
    origin_ids = ["", "a", "61", "..", "../x", "/", "é", "\0", "_"]
    components = {
        get_chain_prefix("f", each).removeprefix("federations/f/")[: -len("/control")] for each in origin_ids
    }
    assert len(components) == len(origin_ids)
    assert all(each.replace("_", "a").isalnum() and each.isascii() for each in components)
