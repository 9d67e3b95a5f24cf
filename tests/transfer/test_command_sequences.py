"""Seeded sequences of an operator's actions, checked against a model of the credentials and uploads.

`FEDKIN_SEED_COUNT` runs more seeds. `FEDKIN_NODE_COUNT` is the size of the first of the three clusters.
"""

import os
import random
from contextlib import ExitStack

import pytest

from fedkin.testing import LocalCluster
from tests.transfer.operator_model import Operator

STEP_COUNT = 30
ACTIONS = {
    Operator.enroll_client: 1,
    Operator.upload_parameters: 5,
    Operator.rotate_client: 4,
    Operator.revoke_client: 2,
    Operator.erase_client: 2,
    Operator.deliver_late_attempts: 1,
    Operator.back_up_federation: 2,
    Operator.move_federation: 2,
    Operator.suspend_federation: 1,
    Operator.delete_and_restore: 1,
    Operator.rehearse_restore: 2,
    Operator.restore_in_place: 2,
    Operator.lose_cluster: 1.5,
    Operator.take_snapshot: 0.5,
    Operator.revert_disks: 1.5,
    Operator.restart_cluster: 0.5,
    Operator.interrupt_archive: 1,
}


@pytest.mark.parametrize("seed", range(int(os.environ.get("FEDKIN_SEED_COUNT", "6"))))
def test_revoked_stays_revoked_and_only_erased_uploads_are_gone(seed, tmp_path):
    generator, archive = random.Random(seed), tmp_path / "archive"
    archive.mkdir()
    with ExitStack() as resources:
        node_counts = int(os.environ.get("FEDKIN_NODE_COUNT", "1")), 1, 1
        clusters = [
            resources.enter_context(
                LocalCluster(count, directory=tmp_path / f"cluster-{index}", archive=archive)
            )
            for index, count in enumerate(node_counts)
        ]
        operator = Operator(clusters, tmp_path, generator)
        operator.check_production()
        for action in generator.choices(list(ACTIONS), list(ACTIONS.values()), k=STEP_COUNT):
            client_id = generator.choice(list(operator.clients))
            print(action.__name__, client_id, operator.production.directory.name)
            action(operator, client_id)
            operator.check_production()
