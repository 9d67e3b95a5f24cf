"""Rows that an import must refuse although they decode."""

from array import array
from types import SimpleNamespace

import msgspec
import pytest

from fedkin.ledger.records import Blend
from fedkin.ledger.rules.export_checks import decode_rows
from tests.ledger.records import PROFILE, LedgerDriver


def decode_client(profile=PROFILE, digest="0" * 64, weight=1.0):
    driver = LedgerDriver(3)
    blend = Blend(digest, b"", array("d", [weight]).tobytes())
    driver.apply(driver.create_upload("a", 1, [], profile=profile))
    client, settings = driver.federation.clients["a"].get_row(), driver.federation.settings
    client.token_hash, client.model = None, msgspec.structs.replace(client.model, blend=blend)
    summary = SimpleNamespace(settings=settings, time_s=1.7e9)
    return decode_rows(
        "f", settings, SimpleNamespace(summary=summary, models=[], clients=[msgspec.msgpack.encode(client)])
    )


@pytest.mark.parametrize("state_size", [0, 1036, 1048])
def test_profile_with_the_fedaghn_state_of_any_release_is_accepted(state_size):
    _, (client,) = decode_client(PROFILE + bytes(state_size))
    assert client.profile == PROFILE + bytes(state_size)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"profile": PROFILE + bytes(1035)}, "1035 bytes of fedaghn state"),
        ({"digest": "text"}, "digest"),
        ({"weight": 0.0}, "do not sum to 1"),
    ],
)
def test_row_that_would_fail_later_requests_is_refused(fields, message):
    with pytest.raises(ValueError, match=message):
        decode_client(**fields)
