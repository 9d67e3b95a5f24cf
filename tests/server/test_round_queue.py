"""The choice of a round's rows from several federations."""

from collections import Counter
from types import SimpleNamespace

import pytest

from fedkin.protocol.messages import FederationSettings
from fedkin.server.holder.frames import MAX_ROUND_ROWS
from fedkin.server.sync.pending import PendingUpload
from fedkin.server.sync.round_queue import MAX_ROUND_BYTES, MAX_ROUND_INPUTS, MAX_TIMELY_BLENDS, RoundQueue
from fedkin.server.sync.shared_blends import PendingBlend


class Runtime:
    def __init__(self, size_bytes=1000, **settings):
        self.federation_id = id(self)
        self.schema = SimpleNamespace(size_bytes=size_bytes)
        self.shapes = SimpleNamespace(get_upload_index=lambda key: 0, get_schema=lambda index: self.schema)
        self.federation = SimpleNamespace(settings=FederationSettings(**settings))


def add_uploads(queue, runtime, count):
    for sequence in range(count):
        queue.add_row(PendingUpload(runtime, None, sequence, b"", True, 0.0))


async def test_backlogs_are_served_by_share_and_a_new_federation_joins_the_next_round():
    queue, large, small, new = RoundQueue(None), Runtime(share=3), Runtime(), Runtime()
    add_uploads(queue, large, 1000)
    add_uploads(queue, small, 1000)
    counts = Counter(upload.runtime for upload in queue.take_rows(includes_uploads=True).uploads)
    assert counts.total() == MAX_ROUND_ROWS and counts[small] == pytest.approx(MAX_ROUND_ROWS / 4, abs=1)
    add_uploads(queue, new, 1)
    assert new in queue.take_rows(includes_uploads=True).blending_runtimes


@pytest.mark.parametrize(("size_bytes", "neighbor_count"), [(100, 1), (100, 256), (2**20, 32), (2**26, 32)])
async def test_round_stays_within_its_limits_and_both_kinds_of_rows_advance(size_bytes, neighbor_count):
    queue, runtime = RoundQueue(None), Runtime(size_bytes, neighbor_count=neighbor_count)
    add_uploads(queue, runtime, 300)
    for _ in range(300):
        queue.add_row(PendingBlend(runtime, None, waiter_count=1))
    rounds = [queue.take_rows(includes_uploads=True) for _ in range(2)]
    assert any(rows.uploads for rows in rounds) and any(rows.reads for rows in rounds)
    for count in (len(rows.uploads) + len(rows.reads) for rows in rounds):
        assert count <= MAX_ROUND_ROWS and count * (neighbor_count + 1) <= MAX_ROUND_INPUTS
        assert count <= 2 or count * size_bytes <= MAX_ROUND_BYTES


async def test_unfinished_blends_hold_back_only_their_federation_which_then_stores_without_models():
    queue, slow, other = RoundQueue(None), Runtime(), Runtime()
    for blend_count in range(2 * MAX_TIMELY_BLENDS + 1):
        add_uploads(queue, slow, 1)
        if blend_count >= MAX_TIMELY_BLENDS:
            add_uploads(queue, other, 1)
            assert [upload.runtime for upload in queue.take_rows(includes_uploads=True).uploads] == [other]
            queue.finish_blends([other])
            queue.record_late_blend(slow)
        (upload,) = queue.take_rows(includes_uploads=True).uploads
        assert upload.should_blend == (blend_count < 2 * MAX_TIMELY_BLENDS)
