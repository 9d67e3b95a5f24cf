"""Each wait ends before the wait that contains it, from a heartbeat to the client's deadline."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedkin.client.http.call import STALL_TIMEOUT_S
from fedkin.client.http.monitor import ACCEPT_TIMEOUT_S
from fedkin.client.http.race import HANDSHAKE_ALLOWANCE_S, RACE_DELAYS_S
from fedkin.client.http.transport import DEFAULT_TIMEOUT_S
from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S, RECONNECT_TICK_COUNT
from fedkin.ledger.ledger import READ_TIMEOUT_S
from fedkin.ledger.log.appender import COMMIT_TIMEOUT_S
from fedkin.ledger.rules.retention import MAX_ATTEMPT_AGE_S
from fedkin.protocol.schema import MAX_PAYLOAD_BYTES
from fedkin.server import timeouts
from fedkin.server.sync.round_queue import MAX_ROUND_BYTES
from fedkin.storage.appender import MAX_UNSYNCED_BYTES

VALUES = {name: value for name, value in vars(timeouts).items() if name.endswith("_S")} | {
    "RECONNECT_TIMEOUT_S": RECONNECT_TICK_COUNT * HEARTBEAT_INTERVAL_S,
    "COMMIT_TIMEOUT_S": COMMIT_TIMEOUT_S,
    "READ_TIMEOUT_S": READ_TIMEOUT_S,
    "MAX_ATTEMPT_AGE_S": MAX_ATTEMPT_AGE_S,
    "MAX_TRANSFER_TIME_S": max(MAX_PAYLOAD_BYTES, MAX_ROUND_BYTES) / timeouts.SLOWEST_BYTES_PER_S,
    "MAX_SYNC_INTERVAL_S": MAX_UNSYNCED_BYTES / timeouts.SLOWEST_BYTES_PER_S,
    "CLIENT_STALL_TIMEOUT_S": STALL_TIMEOUT_S,
    "CLIENT_RACE_DELAY_S": RACE_DELAYS_S[0] + HANDSHAKE_ALLOWANCE_S,
    "CLIENT_ACCEPT_TIMEOUT_S": ACCEPT_TIMEOUT_S,
    "CLIENT_TIMEOUT_S": DEFAULT_TIMEOUT_S,
}
# By reason, waits in sequence and the timeout that must be longer than their sum.
ORDERS = {
    "a frame in flight is awaited longer than a late reply": (["MIN_HEDGE_DELAY_S"], "IN_FLIGHT_TIMEOUT_S"),
    "a waiting holder is not taken for failed": (["IN_FLIGHT_TIMEOUT_S"], "FAILURE_TIMEOUT_S"),
    "a paced node is not taken for failed": (["MAX_ROUND_INTERVAL_S"], "FAILURE_TIMEOUT_S"),
    "a node is avoided before its channels close": (["FAILURE_TIMEOUT_S"], "RECONNECT_TIMEOUT_S"),
    "a second trip follows a failure in time": (
        ["FAILURE_TIMEOUT_S", "MIN_HEDGE_DELAY_S"],
        "TRANSFER_TIMEOUT_S",
    ),
    "the slowest disk is not taken for stalled": (["MAX_SYNC_INTERVAL_S"], "TRANSFER_TIMEOUT_S"),
    "a stale read does not wait for a barrier": (["ISOLATED_READ_TIMEOUT_S"], "READ_TIMEOUT_S"),
    "a failed store is the cause of a refusal": (
        ["FAILURE_TIMEOUT_S", "MAX_ROUND_INTERVAL_S", "TRANSFER_TIMEOUT_S"],
        "UPLOAD_TIMEOUT_S",
    ),
    "a commit outlasts a failed node": (["FAILURE_TIMEOUT_S", "COMMIT_TIMEOUT_S"], "UPLOAD_TIMEOUT_S"),
    "a late node redirects reads before it postpones checkpoints": (
        ["MAX_READ_LATENESS_S"],
        "MAX_NORMAL_LAG_S",
    ),
    "a lagging node postpones checkpoints before its barriers fail": (["MAX_NORMAL_LAG_S"], "READ_TIMEOUT_S"),
    "a retry has time for its barrier": (["READ_TIMEOUT_S"], "UPLOAD_TIMEOUT_S"),
    "an admitted upload has time for a round": (
        ["MAX_QUEUE_DELAY_S", "FAILURE_TIMEOUT_S"],
        "UPLOAD_TIMEOUT_S",
    ),
    "a refusal is in time": (["UPLOAD_TIMEOUT_S", "FAILURE_TIMEOUT_S"], "REFUSAL_TIMEOUT_S"),
    "a blend outlasts the store of its round": (
        ["TRANSFER_TIMEOUT_S", "IN_FLIGHT_TIMEOUT_S"],
        "BLEND_TIMEOUT_S",
    ),
    "a slow blend does not expire the attempt": (
        ["BLEND_TIMEOUT_S", "COMMIT_TIMEOUT_S"],
        "MAX_ATTEMPT_AGE_S",
    ),
    "a failed holder does not make a blend late": (
        ["FAILURE_TIMEOUT_S", "IN_FLIGHT_TIMEOUT_S"],
        "LATE_BLEND_DELAY_S",
    ),
    "a late blend leaves time for the commit": (
        ["LATE_BLEND_DELAY_S", "FAILURE_TIMEOUT_S"],
        "UPLOAD_TIMEOUT_S",
    ),
    "stand-ins are asked before a blend gives up its declined rows": (
        ["STAND_IN_DELAY_S"],
        "TRANSFER_TIMEOUT_S",
    ),
    "a late model outlasts its client's retries": (["CLIENT_TIMEOUT_S"], "LATE_MODEL_RETENTION_S"),
    "the largest upload does not expire": (
        ["TRANSFER_TIMEOUT_S", "MAX_TRANSFER_TIME_S", "COMMIT_TIMEOUT_S"],
        "MAX_ATTEMPT_AGE_S",
    ),
    "a client does not repeat a queued read": (["MAX_READ_QUEUE_DELAY_S"], "CLIENT_ACCEPT_TIMEOUT_S"),
    "a client does not race a queued retry": (["MAX_RETRY_QUEUE_DELAY_S"], "CLIENT_RACE_DELAY_S"),
    "a client waits for a refusal": (["REFUSAL_TIMEOUT_S"], "CLIENT_STALL_TIMEOUT_S"),
    "a client waits for a slow blend": (["BLEND_TIMEOUT_S"], "CLIENT_STALL_TIMEOUT_S"),
    "a stalled body gives way before its client gives up": (["SLOW_BODY_DELAY_S"], "CLIENT_STALL_TIMEOUT_S"),
    "a stopping node finishes a slow blend": (["BLEND_TIMEOUT_S"], "DRAIN_BODY_TIMEOUT_S"),
    "a client waits for the status 202": (
        ["READ_TIMEOUT_S", "COMMIT_TIMEOUT_S", "COMPLETION_TIMEOUT_S"],
        "CLIENT_STALL_TIMEOUT_S",
    ),
    "a client can try a second node": (["REFUSAL_TIMEOUT_S", "REFUSAL_TIMEOUT_S"], "CLIENT_TIMEOUT_S"),
}


@pytest.mark.parametrize(("inner_names", "outer_name"), ORDERS.values(), ids=ORDERS)
def test_inner_waits_end_before_the_outer_timeout(inner_names, outer_name):
    assert 0 < sum(VALUES[name] for name in inner_names) < VALUES[outer_name]


def test_every_timeout_of_the_sync_path_has_an_order():
    ordered_names = {
        name for inner_names, outer_name in ORDERS.values() for name in [*inner_names, outer_name]
    }
    assert VALUES.keys() - ordered_names == {"HEARTBEAT_INTERVAL_S", "SLOWEST_BYTES_PER_S"}
    assert timeouts.REFUSAL_TIMEOUT_S == 5
    assert timeouts.get_hedge_delay_s(0) >= HEARTBEAT_INTERVAL_S


@given(st.lists(st.floats(0), max_size=31))
def test_round_interval_is_bounded_for_any_queue_delays(queue_delays_s):
    assert 0 <= timeouts.get_round_interval_s(queue_delays_s) <= timeouts.MAX_ROUND_INTERVAL_S


def test_round_interval_grows_with_the_median_delay_and_ignores_a_slow_minority():
    assert 0 < timeouts.get_round_interval_s([0.0]) < 0.002
    idle_s, busy_s = (timeouts.get_round_interval_s([delay_s] * 5) for delay_s in (0.0, 0.2))
    assert timeouts.get_round_interval_s([0, 0, 0, 9, 9]) == idle_s < busy_s
