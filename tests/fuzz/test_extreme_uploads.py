"""No finite upload makes a later sync of any client fail or gives it invalid weights."""

import numpy as np
import pytest

from fedkin.attention import Attention, Sketcher
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.schema import Schema
from tests.attention.fleet import compute_upload_profile

SCALES = [0, 1e-45, 1e-38, 1e-30, 1e-23, 1e-20, 1e-10, 1, 1, 1e10, 2e14, 9e14, 1e30]
RULES = ["adaptive", "adaptive", "fedamp", "fedaghn"]


@pytest.mark.parametrize("seed", range(40))
def test_weights_stay_valid(seed):
    generator = np.random.default_rng(seed)
    size, client_count = generator.choice([1, 3, 512, 2000]), generator.choice([2, 3, 6, 40, 400])
    scales = generator.choice(SCALES, generator.integers(1, 5))
    templates = generator.choice([-1.0, 0.5, 1.0], (3, size))
    initial = {"w": np.zeros(size, np.float32)}
    schema = Schema.from_parameters(initial)
    attention = Attention(FederationSettings(), Sketcher(schema, schema.pack(initial)))
    uploaded_clients = set()
    for ordinal in range(1, 100 + 2 * client_count):
        if generator.random() < 0.03:
            attention.settings = FederationSettings(
                weighting_rule=str(generator.choice(RULES)),
                neighbor_count=int(generator.choice([1, 32, 256])),
            )
        client = int(generator.integers(client_count))
        noise = generator.choice([0, 0, 1e-7, 0.1]) * generator.normal(size=size)
        values = generator.choice(scales) * (generator.choice(templates) + noise)
        sketch = attention.sketcher.compute_sketch(schema.pack({"w": values.astype(np.float32)}))
        action = generator.random()
        if action < 0.1:
            profile = compute_upload_profile(attention, client, sketch)
        else:
            neighbors, weights, profile, _ = attention.select_neighbors(
                client, None if action < 0.2 and client in uploaded_clients else sketch
            )
            assert len(weights) == len(set(neighbors) - {client}) + 1 <= attention.settings.neighbor_count + 1
            assert set(neighbors) <= uploaded_clients
            assert min(weights) > 0 and sum(weights) == pytest.approx(1, abs=1e-9)
        attention.set_profile(client, profile, ordinal)
        uploaded_clients.add(client)
        if action > 0.97:
            attention.remove_client(client)
