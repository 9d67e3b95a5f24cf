"""A plan's inputs, when the ledger changes between the selection and the plan."""

import numpy as np
import pytest

from fedkin.ledger.records import ErasureRecord
from fedkin.server.state.federations import FederationRegistry
from fedkin.server.sync.plan import plan_blend
from tests.ledger.records import LedgerDriver

OWN_INPUT = bytes(16), 0, 0


class PlanningNode:
    def __init__(self, rule):
        self.driver = LedgerDriver(3, weighting_rule=rule)
        self.registry = FederationRegistry(self.driver.machine)
        self.registry.rebuild_runtimes()

    def select_neighbors(self, client_id, value):
        attention = self.registry.get_runtime("f").attention
        sketch = attention.sketcher.compute_sketch(np.full(2, value, np.float32).tobytes())
        return attention.select_neighbors(self.driver.federation.clients[client_id].index, sketch)

    def commit_upload(self, client_id, sequence, value):
        profile = self.select_neighbors(client_id, value).profile
        return self.apply_record(self.driver.create_upload(client_id, sequence, profile=profile)).upload

    def apply_record(self, record):
        outcome = self.driver.apply(record)
        self.registry.handle_applied(record)
        return outcome


@pytest.mark.parametrize("rule", ["adaptive", "fedamp", "fedaghn"])
def test_plan_has_the_compared_upload_and_not_a_later_one(rule):
    node = PlanningNode(rule)
    compared = node.commit_upload("b", 1, 1.0)
    selection = node.select_neighbors("a", 1.0)
    node.commit_upload("b", 2, 1e30)
    assert plan_blend(node.driver.federation, OWN_INPUT, selection).neighbors == [compared]


def test_upload_that_is_erased_after_the_selection_gives_no_plan():
    node = PlanningNode("adaptive")
    compared = node.commit_upload("b", 1, 1.0)
    selection = node.select_neighbors("a", 1.0)
    node.apply_record(ErasureRecord("f", "b", 1, [compared.upload_id]))
    assert plan_blend(node.driver.federation, OWN_INPUT, selection) is None
