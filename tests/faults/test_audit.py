"""`fedkin audit` passes on a healthy cluster, and fails on wrong lineages and lost fragments."""

import json
from collections.abc import Callable, Iterator
from types import SimpleNamespace

import ml_dtypes
import numpy as np
import pytest
from click.testing import CliRunner, Result
from msgspec.structs import replace

from fedkin.cli import main
from fedkin.client.admin import AdminClient
from fedkin.client.admin.audit import iterate_fragment_reports
from fedkin.client.http.call import STALL_TIMEOUT_S
from fedkin.protocol.admin import Shard
from fedkin.protocol.errors import InvalidRequestError
from fedkin.protocol.messages import LineageEntry, ModelInfo
from fedkin.protocol.schema import Parameters
from fedkin.testing import LocalCluster

CLIENT_COUNT = 5


def create_parameters(seed: int) -> Parameters:
    generator = np.random.default_rng(seed)
    float_dtypes = [np.float64, np.float32, np.float16, ml_dtypes.bfloat16]
    return {
        **{np.dtype(dtype).name: generator.standard_normal((7, 11)).astype(dtype) for dtype in float_dtypes},
        "scalar": np.array(seed / 3, np.float32),
        "empty": np.zeros((0, 2), np.float32),
        "step_count": np.array(seed, np.int64),
        "mask": generator.random(5) < 0.5,
    }


@pytest.fixture(scope="module")
def cluster() -> Iterator[LocalCluster]:
    with LocalCluster(3) as cluster:
        cluster.create_federation("demand", create_parameters(0))
        clients = [cluster.create_client("demand", f"store-{index}") for index in range(CLIENT_COUNT)]
        for seed, client in enumerate(2 * clients, start=1):
            client.sync(create_parameters(seed))
        yield cluster


def run_audit(cluster: LocalCluster, *arguments: str) -> Result:
    return CliRunner().invoke(main, ["audit", *arguments, "--admin-file", str(cluster.admin_path)])


@pytest.mark.parametrize(("options", "version"), [([], 2), (["--version=1"], 1), (["--version=0"], 0)])
def test_every_version_is_reproduced(cluster: LocalCluster, options: list[str], version: int) -> None:
    result = run_audit(cluster, "model", "demand", "store-4", "--json", *options)
    assert result.exit_code == 0, result.output
    audit = json.loads(result.output)
    assert (audit["model"]["version"], audit["problems"]) == (version, [])
    assert audit["recomputed_digest"] == audit["model"]["digest"]
    assert len(audit["model"]["lineage"]) > 1 or version == 0


def swap_weights(lineage: list[LineageEntry]) -> list[LineageEntry]:
    first, *others, last = lineage
    return [replace(first, weight=last.weight), *others, replace(last, weight=first.weight)]


@pytest.mark.parametrize(
    ("change_lineage", "message"),
    [
        (swap_weights, "the inputs give digest"),
        (lambda lineage: lineage[:1], "with sum 1"),
        (lambda lineage: [], "the inputs give digest"),
        (lambda lineage: lineage[::-1], "the first input is not"),
        (lambda lineage: [replace(lineage[0], sequence=1), *lineage[1:]], "upload 1 of store-4 has digest"),
        (lambda lineage: [*lineage[:-1], replace(lineage[-1], sequence=9)], "does not exist"),
    ],
)
def test_wrong_lineage_fails(
    cluster: LocalCluster,
    monkeypatch: pytest.MonkeyPatch,
    change_lineage: Callable[[list[LineageEntry]], list[LineageEntry]],
    message: str,
) -> None:
    model = cluster.admin.get_lineage("demand", "store-4", 2)

    def get_lineage(*arguments: object) -> ModelInfo:
        return replace(model, lineage=change_lineage(model.lineage))

    monkeypatch.setattr(AdminClient, "get_lineage", get_lineage)
    result = run_audit(cluster, "model", "demand", "store-4")
    assert result.exit_code == 1
    assert message in result.output
    assert "FAILED: version 2 of store-4" in result.output


def test_unknown_version_is_an_error(cluster: LocalCluster) -> None:
    result = run_audit(cluster, "model", "demand", "store-4", "--version=3")
    assert result.exit_code == 1
    assert "version 3" in result.output


@pytest.mark.parametrize("page_size", [1, 2, 100])
def test_concurrent_shards_report_each_upload_once(
    cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch, page_size: int
) -> None:
    monkeypatch.setattr("fedkin.client.admin.audit.PAGE_SIZE", page_size)
    upload_ids = [report.upload_id for report in iterate_fragment_reports(cluster.admin)]
    assert sorted(upload_ids) == list(range(1, 2 * CLIENT_COUNT + 1))


def test_shard_index_must_be_below_the_shard_count(cluster: LocalCluster) -> None:
    with pytest.raises(InvalidRequestError, match="shard_index"):
        cluster.admin.verify_uploads(shard=Shard(2, 2))


def test_uploads_are_verified_until_their_fragments_are_destroyed() -> None:
    with LocalCluster(3) as cluster:
        cluster.create_federation("demand", create_parameters(0))
        cluster.create_client("demand", "store").sync(create_parameters(1))
        result = run_audit(cluster, "uploads")
        assert (result.exit_code, result.output) == (
            0,
            "OK: 1 retained uploads, 0 unreadable, 0 not durable\n",
        )

        for index in range(3):
            cluster.kill_node(index)
        for index in range(3):
            for path in (cluster.get_data_directory(index) / "segments").iterdir():
                path.unlink()
            cluster.start_node(index, wait=False)
        cluster.wait_until_ready()
        result = run_audit(cluster, "uploads", "--json")
        assert result.exit_code == 1
        audit = json.loads(result.output)
        assert (audit["upload_count"], audit["unreadable_count"], audit["not_durable_count"]) == (1, 1, 1)
        assert "unreadable" in run_audit(cluster, "uploads").output.splitlines()[1]


def test_audit_of_slow_nodes_requests_pages_that_end_before_the_stall_timeout(monkeypatch):
    clock, limits, upload_duration_s = SimpleNamespace(now=0.0), [], 0.25

    def verify_uploads(after_upload_id, limit, shard):
        limits.append(limit)
        clock.now += limit * upload_duration_s
        upload_ids = range(after_upload_id + 1, 301)[:limit]
        return [SimpleNamespace(upload_id=each, start_position=0, read_position=1) for each in upload_ids]

    monkeypatch.setattr("fedkin.client.admin.audit.time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr("fedkin.client.admin.audit.SHARDS_PER_NODE", 1)
    status = SimpleNamespace(nodes=[SimpleNamespace(applied_position=1)])
    admin = SimpleNamespace(get_cluster_status=lambda: status, verify_uploads=verify_uploads)
    assert [report.upload_id for report in iterate_fragment_reports(admin)] == list(range(1, 301))
    assert max(limits) * upload_duration_s < STALL_TIMEOUT_S / 2
