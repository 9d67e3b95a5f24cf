"""The settings with which an operator states facts about a federation's clients and tensors."""

import numpy as np
import pytest

from fedkin.protocol.errors import InvalidRequestError
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.schema import Schema
from tests.http.raw_client import create_name
from tests.http.test_admin_commands import run_command as run_command

INITIAL = {"kernel": np.zeros(500, np.float32), "norm.sigma2": np.ones(32, np.float32)}


@pytest.mark.parametrize("encoding", ["float32", "int8"])
def test_stated_statistic_does_not_count_toward_similarity(cluster, encoding):
    name, generator = create_name("statistics"), np.random.default_rng(0)
    cluster.create_federation(name, INITIAL, encoding=encoding, running_statistics=["*.sigma2"])
    clients, center = (
        [cluster.create_client(name, str(index)) for index in range(8)],
        generator.normal(size=500),
    )
    for _ in range(3):
        lineages = []
        for index, client in enumerate(clients):
            kernel = np.float32(1e-3 * ((-1) ** index * center + 0.1 * generator.normal(size=500)))
            variances = np.float32(generator.uniform(1, 2, 32))
            lineages.append(client.sync({"kernel": kernel, "norm.sigma2": variances}).lineage)
    for index, lineage in enumerate(lineages):
        assert sorted(int(entry.client_id) for entry in lineage) == list(range(index % 2, 8, 2))


@pytest.mark.parametrize(("pattern", "message"), [("sigma2", "matches no float"), ("*", "every trained")])
def test_pattern_must_match_some_of_the_tensors(cluster, pattern, message):
    with pytest.raises(InvalidRequestError, match=message):
        cluster.create_federation(create_name("statistics"), INITIAL, running_statistics=[pattern])


def test_creation_prints_the_class_of_each_tensor(cluster, run_command, tmp_path):
    name, parameters = create_name("statistics"), INITIAL | {"step": np.zeros(1, np.int64)}
    schema = Schema.from_parameters(parameters)
    (tmp_path / "initial.safetensors").write_bytes(schema.header + bytes(schema.pack(parameters)))
    command = f"federation create {name} --parameters initial.safetensors --running-statistics *.sigma2"
    assert sorted(run_command(command).splitlines()[-3:]) == [
        "Other tensors, returned unblended (1): step",
        "Running statistics, only blended (1): norm.sigma2",
        "Trained tensors, compared and blended (1): kernel",
    ]
    assert "{'hub-*': 9.0}" in run_command(f"federation configure {name} --client-size hub-*=9")
    with pytest.raises(InvalidRequestError, match="fixed at creation"):
        cluster.admin.update_settings(name, {"running_statistics": ["kernel"]})


def test_stated_size_raises_a_weight(cluster):
    name, generator = create_name("sizes"), np.random.default_rng(0)
    cluster.create_federation(name, INITIAL)
    for sizes in ({"hub": 0}, {"*-hub": 2}, {"": 2}):
        with pytest.raises(InvalidRequestError, match="client_sizes"):
            cluster.admin.update_settings(name, {"client_sizes": sizes})
    cluster.admin.update_settings(name, {"client_sizes": {"hub-*": 100}})
    for client_id in ("a", "b", "hub-1", "c", "d"):
        upload = INITIAL | {"kernel": np.float32(generator.normal(1, 0.3, 500))}
        lineage = cluster.create_client(name, client_id).sync(upload).lineage
    weights = {entry.client_id: entry.weight for entry in lineage}
    assert weights["hub-1"] > 5 * weights["c"] > 0


@pytest.mark.parametrize("encoding", ["float32", "int8"])
def test_stated_sizes_can_be_removed(cluster, run_command, encoding):
    name, defaults = create_name("sizes"), FederationSettings(encoding=encoding)
    cluster.create_federation(name, INITIAL, encoding=encoding, client_sizes={"hub": 9})
    assert cluster.admin.update_settings(name, defaults).settings == defaults
    cluster.admin.update_settings(name, {"client_sizes": {"hub": 9}})
    run_command(f"federation configure {name} --client-size none")
    assert cluster.admin.get_federation(name).settings == defaults
