"""The profile table uses memory for the clients that have uploaded, whatever their indexes are."""

import numpy as np
import psutil

from fedkin.attention.table import ProfileTable


def test_first_upload_of_a_late_client_takes_little_memory():
    table, process = ProfileTable(), psutil.Process()
    size_bytes = process.memory_info().rss
    table._reserve_row(200_000)
    assert process.memory_info().rss - size_bytes < 100 * 2**20


def test_growth_keeps_the_old_rows_and_adds_only_zeros():
    table = ProfileTable()
    for client_index in (600, 1100, 3000, 3500, 20_000, 21_000):
        arrays = table.arrays[:4]
        sizes = [array.nbytes for array in arrays]
        for array in arrays:
            array.view(np.uint8)[:] = 1
        for size in (2**12, 2**16, 2**20, 2**24):
            np.ones(size, np.uint8)  # Leaves freed memory that is not zero for the allocator to reuse.
        table._reserve_row(client_index)
        for array, size in zip(arrays, sizes, strict=True):
            content = array.reshape(-1).view(np.uint8)
            assert array.flags.writeable and len(content) > size
            assert (content[:size] == 1).all() and not content[size:].any()
