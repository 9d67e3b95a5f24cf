from types import SimpleNamespace

import numpy as np
import pytest

from fedkin.ledger.retention import compute_retention
from fedkin.ledger.state import Retention
from fedkin.protocol.messages import FederationSettings

UPLOAD_HORIZON = 50_000


@pytest.mark.parametrize("client_count", [0, 1, 1000])
def test_every_referenced_upload_up_to_the_horizon_is_pinned(client_count):
    upload_ids = np.random.default_rng(0).integers(1, 2 * UPLOAD_HORIZON, (client_count, 5))
    clients = [
        SimpleNamespace(
            upload=SimpleNamespace(upload_id=row[0]),
            model=SimpleNamespace(
                own_upload_id=row[1], blend=SimpleNamespace(neighbor_upload_ids=row[2:].tobytes())
            ),
        )
        for row in upload_ids
    ]
    federation = SimpleNamespace(
        retention=Retention(UPLOAD_HORIZON, frozenset(), 0, 0.0),
        settings=FederationSettings(),
        clients_by_index=clients,
    )
    expected_ids = frozenset(upload_ids[upload_ids <= UPLOAD_HORIZON].tolist())
    assert compute_retention(federation, [], 1.0) == Retention(UPLOAD_HORIZON, expected_ids, 0, 1.0)
