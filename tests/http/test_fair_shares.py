"""Only the federation above its share is refused."""

import asyncio
import contextlib
from collections import Counter

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin import OverloadedError
from fedkin.client.http.connections import ConnectionPool
from fedkin.client.http.endpoints import create_endpoint
from fedkin.protocol.pacing import MAX_DECLINE_DELAY_S, RETRY_DELAY_TRAILER
from fedkin.server.http.admission import MAX_PROCESSING_COUNTS, Admission
from fedkin.server.http.shares import compute_fair_fractions
from fedkin.server.runtime.fair_queue import FairQueue
from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient
from tests.http.test_admission import MIB, clock  # noqa: F401
from tests.http.test_overload import SHEDDING_STATEMENTS
from tests.server.test_slow_blends import create_patched_command, enroll_client


def admit_until_refused(admission, federation, kind="upload", size_bytes=0, abort_receiving=None):
    reservations = []
    with contextlib.suppress(OverloadedError):
        while True:
            reservations.append(
                admission.admit(None, kind, size_bytes, abort_receiving, federation=federation)
            )
    return reservations


@pytest.mark.parametrize(("kind", "limit"), [("upload", 256), ("read", 100), ("query", 300)])
def test_full_queue_admits_a_federation_below_its_share(kind, limit):
    admission = Admission(1024 * MIB, 1000.0, 8192)
    large, small = admission.register_request("large", 1), admission.register_request("small", 1)
    assert len(admit_until_refused(admission, large, kind)) == limit
    assert len(admit_until_refused(admission, small, kind)) == limit // 2
    assert not admit_until_refused(admission, large, kind)


def test_queue_stays_bounded_with_thousands_of_federations():
    admission = Admission(1024 * MIB, 1000.0, 8192)
    for index in range(4096):
        admit_until_refused(admission, admission.register_request(str(index), 1))
    assert admission.request_count < 7 * MAX_PROCESSING_COUNTS["upload"]


@pytest.mark.usefixtures("clock")
def test_overloading_federations_are_served_in_proportion_to_their_shares():
    admission, queue, counts = Admission(1024 * MIB, 1000.0, 8192), FairQueue(), Counter()
    federations = [admission.register_request(str(share), share) for share in (1, 2, 7)]
    for _ in range(100):
        for federation in federations:
            for reservation in admit_until_refused(admission, federation):
                queue.push_item(federation, reservation, federation.share)
        for _ in range(30):
            admission.release(reservation := queue.pop_item())
            counts[reservation.federation.name] += 1
    assert counts == pytest.approx({"1": 300, "2": 600, "7": 2100}, abs=3)


@pytest.mark.parametrize(("size_bytes", "max_request_count"), [(MIB, 8192), (1, 64)])
def test_slow_bodies_of_one_federation_leave_capacity_for_others(clock, size_bytes, max_request_count):  # noqa: F811
    admission = Admission(64 * MIB, 1000.0, max_request_count)
    large, small = admission.register_request("large", 1), admission.register_request("small", 1)
    large_bodies = admit_until_refused(admission, large, "upload", size_bytes, lambda: None)
    small_bodies = admit_until_refused(admission, small, "upload", size_bytes, lambda: None)
    assert (len(large_bodies), len(small_bodies)) == (56, 8)
    clock.now += 1.0
    for _ in range(10):
        for federation in (large, small):
            admission.admit(None, "upload", size_bytes, lambda: None, federation=federation)
    assert sum(each.is_evicted for each in large_bodies) == 20
    assert not any(each.is_evicted for each in small_bodies)


def test_backlog_of_one_federation_does_not_delay_the_retry_of_another():
    admission = Admission(MIB, 1000.0, 8192)
    large, small = admission.register_request("large", 1), admission.register_request("small", 1)
    assert max(admission.reserve_retry_delay_s("upload", large) for _ in range(10_000)) > 6
    assert admission.reserve_retry_delay_s("upload", small) < 1


@settings(derandomize=True, deadline=None)
@given(st.lists(st.tuples(st.integers(0, 1000), st.floats(0.01, 100)), max_size=20))
def test_fair_fractions_match_their_definition(rows):
    amounts, shares = np.array([(1, 1.0), *rows]).T
    expected = [np.minimum(amounts, level * shares).sum() / amounts.sum() for level in amounts / shares]
    np.testing.assert_allclose(compute_fair_fractions(amounts, shares), expected, atol=1e-6)


async def test_forged_decline_delays_a_client_by_a_minute_at_most():
    async def decline_handshake(reader, writer):
        await reader.read(2**16)
        writer.write(bytes([21, 3, 3, 0, 2, 2, 90]) + RETRY_DELAY_TRAILER.pack(2**32 - 1))
        writer.close()

    async with await asyncio.start_server(decline_handshake, "127.0.0.1", 0) as server:
        url = f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        endpoint = create_endpoint(url, None, federation="f")
        endpoint.proxy = None
        with pytest.raises(OverloadedError) as raised:
            await ConnectionPool().acquire(endpoint)
    assert raised.value.retry_delay_s == MAX_DECLINE_DELAY_S == 60


async def test_node_declines_only_the_handshakes_of_the_federation_above_its_share():
    with LocalCluster(1, tls=True, node_command=create_patched_command(SHEDDING_STATEMENTS)) as cluster:
        client, parameters = enroll_client(cluster), {"weights": np.ones(10, np.float32)}
        cluster.create_federation("small", parameters)
        (cluster.directory / "node-0" / "node.toml.shed").touch()
        client.send("GET")
        endpoint = create_endpoint(cluster.endpoints[0], cluster.ca_certificate, federation="f")
        endpoint.proxy, retry_delay_s = None, 0.0
        while (
            retry_delay_s < MAX_DECLINE_DELAY_S / 2
        ):  # The thread learns the backlog after its first decline.
            with pytest.raises(OverloadedError) as raised:
                await ConnectionPool().acquire(endpoint)
            retry_delay_s = raised.value.retry_delay_s
        with cluster.create_client("small", "store") as small_client:
            assert small_client.sync(parameters).version == 1
        # An untagged handshake may now be that of either federation.
        untagged = create_endpoint(cluster.endpoints[0], cluster.ca_certificate)
        untagged.proxy = None
        (await ConnectionPool().acquire(untagged)).close()
        assert RawClient.enroll(cluster, "small").send("GET").status == 200
        with pytest.raises(OverloadedError):
            await ConnectionPool().acquire(endpoint)


@pytest.mark.usefixtures("clock")
@pytest.mark.parametrize("size_mib", [60, 240])
def test_large_reads_leave_the_reserve_to_another_federation(size_mib):
    admission = Admission(1024 * MIB, 1000.0, 8192)
    large, small = admission.register_request("large", 1), admission.register_request("small", 1)
    assert admit_until_refused(admission, large, "read", size_mib * MIB)
    assert admit_until_refused(admission, small, "read", size_mib * MIB)
