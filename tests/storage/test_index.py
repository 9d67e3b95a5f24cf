import random
from collections import Counter

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.storage.index import FragmentIndex
from fedkin.storage.key_table import ABSENT, KeyTable
from fedkin.storage.segments import ENTRY_DTYPE, get_record_size
from tests.storage.stores import create_keys

# Few keys keep the table small, so that runs collide and wrap around its end. Each half of a key matters.
NUMBERS = st.lists(st.integers(0, 24) | st.sampled_from([2**64, 2**127, 2**64 - 1, 2**128 - 1]), max_size=8)


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.lists(st.tuples(st.booleans(), NUMBERS), max_size=40))
def test_key_table_behaves_like_a_dictionary(operations):
    table, expected = KeyTable(2), {}
    all_keys = create_keys({number for _, numbers in operations for number in numbers})
    for step, (should_set, numbers) in enumerate(operations):
        keys = create_keys(numbers)
        if should_set:
            values = np.array([[index, step] for index in range(len(keys))], np.int64).reshape(-1, 2)
            table.set_values(keys, values)
            expected |= zip(keys.tolist(), values.tolist(), strict=True)
        else:
            table.remove_keys(keys)
            expected = {key: row for key, row in expected.items() if key not in keys.tolist()}
        rows = [expected.get(key, [ABSENT] * 2) for key in all_keys.tolist()]
        assert (len(table), table.get_values(all_keys).tolist()) == (len(expected), rows)
        assert dict(zip(*(each.tolist() for each in table.copy_items()), strict=True)) == expected


@pytest.mark.parametrize("seed", range(3))
def test_index_behaves_like_a_dictionary(seed):
    generator, expected = random.Random(seed), {}
    keys = [generator.randbytes(16) for _ in range(20_000)] + [n.to_bytes(16) for n in range(20_000)]

    def create_entries(keys):
        return [
            (
                key,
                generator.randrange(5, 30),
                64 * generator.randrange(2**26),
                generator.choice([64, 128, 192]),
            )
            for key in keys
        ]

    def add_unless_smaller(entries):
        for entry in entries:
            expected[entry[0]] = max(entry, expected.get(entry[0], entry), key=lambda each: each[3])

    add_unless_smaller(entries := create_entries(generator.choices(keys, k=40_000)))
    index = FragmentIndex(np.array(entries, ENTRY_DTYPE))
    for operation in generator.choices(["add", "move", "remove"], k=40):
        entries = create_entries(generator.sample(keys, generator.choice([1, 30, 2000, 17_000])))
        # Half of these are current, and the others have been replaced or removed.
        predecessors = [
            expected.get(each[0], each) if generator.random() < 0.5 else each
            for each in create_entries(entry[0] for entry in entries)
        ]
        is_current = [expected.get(each[0]) == each for each in predecessors]
        if operation == "add":
            index.add_entries(np.array(entries, ENTRY_DTYPE))
            add_unless_smaller(entries)
        elif operation == "move":
            index.move_entries(np.array(entries, ENTRY_DTYPE), np.array(predecessors, ENTRY_DTYPE))
            expected |= {each[0]: each for each, flag in zip(entries, is_current, strict=True) if flag}
        else:
            assert index.remove_entries(np.array(predecessors, ENTRY_DTYPE)) == sum(is_current)
            for each, flag in zip(predecessors, is_current, strict=True):
                expected.pop(each[0] if flag else None, None)

    found = index.find_entries(np.array(keys, ENTRY_DTYPE["key"]))
    assert found.tolist() == [expected.get(key, (key, 0, 0, 0)) for key in keys]
    assert sorted(index.copy_entries().tolist()) == sorted(expected.values())
    live_bytes = Counter()
    for _, segment, _, size in expected.values():
        live_bytes[segment] += get_record_size(size)
    assert index.live_bytes == live_bytes
