"""The tags of fragment keys."""

import numpy as np

from fedkin.ledger.placement import keys as module
from fedkin.ledger.records import create_attempt_id


def test_tags_change_only_the_first_byte_of_a_strided_column():
    rows = np.zeros(3, [("upload_id", "<i8"), ("key", "V16")])
    rows["key"] = attempt_ids = [create_attempt_id(position) for position in (0, 5, 2**40)]
    rows["key"] = module.create_keys(rows["key"], np.array([0, 64, 255]))
    assert rows["key"].tolist() == list(map(module.create_key, attempt_ids, [0, 64, 255]))
    assert module.get_attempt_ids(rows["key"]).tolist() == attempt_ids
    assert module.get_tags(rows["key"]).tolist() == [0, 64, 255]
    assert len(module.get_tags(module.create_keys(rows["key"][:0], 64))) == 0


def test_layout_tags_rotate_without_the_reserved_ones():
    tags = [module.FOUNDING_LAYOUT_TAG]
    for _ in range(192):
        tags.append(module.get_next_layout_tag(tags[-1]))
    assert tags == [0, *range(64, 255), 64]
    assert np.flatnonzero(module.are_layout_tags(np.arange(256, dtype=np.uint8))).tolist() == tags[:-1]
