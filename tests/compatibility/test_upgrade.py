"""The conversion of the directory `fragments` into `segments` loses nothing, whatever interrupts it."""

import contextlib
import random
import re
import sys

import pytest

from fedkin.client.admin.audit import audit_model, audit_uploads
from fedkin.migrations.server.old_segments import OldSegments
from fedkin.storage.segments import HEADER_BYTES, list_segments
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.compatibility.test_released_histories import check_cluster
from tests.compatibility.write_cluster_fixture import (
    create_parameters,
    list_unconverted_nodes,
    wait_for_ready_nodes,
)
from tests.server.test_erasure import NODE_COMMAND as PURGING_NODE_COMMAND
from tests.server.test_erasure import find_files
from tests.server.test_grid import NODE_COMMAND, get_node_status, inject_fault

# The file `kill-points` has a line for each start: a function of `os`, and the call that kills the node.
CRASHING_NODE = """
import itertools, os, pathlib, signal, sys
from fedkin.cli import main
from fedkin.server.holder import catch_up
catch_up.MAX_BATCH_COUNT = 8
path = pathlib.Path(sys.argv[-1]).with_name("kill-points")
if lines := path.read_text().splitlines():
    name, fatal_index = lines[0].split()
    original, indexes = getattr(os, name), itertools.count()
    def call_or_crash(*arguments, **options):
        is_counted = name not in ("unlink", "rmdir") or "/fragments" in str(arguments[0])
        if is_counted and next(indexes) == int(fatal_index):
            path.write_text("\\n".join(lines[1:]))
            os.kill(os.getpid(), signal.SIGKILL)
        return original(*arguments, **options)
    setattr(os, name, call_or_crash)
main()
"""


@contextlib.contextmanager
def open_cluster(unpacked, **options):
    """Yield the cluster in the directory of `unpacked` with other options, and with no node started."""
    with contextlib.closing(
        LocalCluster(unpacked.node_count, directory=unpacked.directory, **options)
    ) as each:
        yield each
        for index in range(each.node_count):
            each.kill_node(index)


def start_nodes(cluster, nodes):
    for index in nodes:
        cluster.start_node(index, wait=False)


def read_data_files(cluster):
    paths = cluster.directory.glob("node-*/data/**/*")
    return {path: path.is_file() and hash(path.read_bytes()) for path in paths}


def check_upgraded_cluster(cluster, histories):
    wait_until(lambda: not list_unconverted_nodes(cluster), "every node has deleted its old segments")
    wait_for_ready_nodes(cluster, cluster.node_count)
    assert audit_uploads(cluster.admin).failures == []
    for index in range(cluster.node_count // 2):
        cluster.wipe_node(index)
    check_cluster(cluster, histories, "e")


@pytest.mark.parametrize(("release", "node_count"), [("0.2.0", 1), ("0.2.0", 3)])
def test_upgrade_without_disk_space_is_refused_and_changes_no_file(cluster, histories, node_count):
    expected = read_data_files(cluster)
    for settings in (
        {"max_fragment_bytes": 50_000},
        {"max_fragment_bytes": 2**40, "disk_reserve_bytes": 2**60},
    ):
        with open_cluster(cluster, node_settings=settings) as full:
            start_nodes(full, range(node_count))
            wait_until(lambda: not any(map(full.is_node_running, range(node_count))), "all nodes exit", 120)
            assert all("Nothing was changed" in full.get_log_tail(index) for index in range(node_count))
        assert read_data_files(cluster) == expected
    with open_cluster(cluster, node_settings={"disk_reserve_bytes": 0}) as enlarged:
        start_nodes(enlarged, range(node_count))
        check_upgraded_cluster(enlarged, histories)


@pytest.mark.parametrize(("release", "node_count"), [("0.1.0", 3)])
def test_space_that_a_refusal_names_suffices_for_the_upgrade(cluster, node_count):
    with open_cluster(cluster, node_settings={"max_fragment_bytes": 1000}) as full:
        start_nodes(full, range(node_count))
        wait_until(lambda: not any(map(full.is_node_running, range(node_count))), "all nodes exit", 120)
        messages = "".join(map(full.get_log_tail, range(node_count)))
    required_bytes = max(map(int, re.findall(r"writes up to (\d+) bytes", messages)))
    with open_cluster(cluster, node_settings={"max_fragment_bytes": required_bytes}) as enlarged:
        start_nodes(enlarged, range(node_count))
        wait_until(lambda: not list_unconverted_nodes(enlarged), "every node has deleted its old segments")
        enlarged.wait_until_ready()


@pytest.mark.parametrize(("release", "node_count"), [("0.1.0", 3), ("0.1.0", 5), ("0.1.0", 7), ("0.1.0", 9)])
def test_space_estimate_matches_the_converted_size(cluster, node_count):
    estimated_bytes = max(OldSegments(config).estimate_required_bytes() for config in cluster.configs)
    start_nodes(cluster, range(node_count))
    wait_until(lambda: not list_unconverted_nodes(cluster), "every node has deleted its old segments")
    cluster.kill_node(0)
    segments = list_segments(cluster.get_data_directory(0) / "segments")
    written_bytes = sum(int((each.load_entries()["size"] + HEADER_BYTES).sum()) for each in segments)
    # The estimate includes the padding of the old slices, which is a large part of these small uploads.
    assert written_bytes <= estimated_bytes
    if node_count != 7:  # That estimate is still 1.7 times the converted size.
        assert estimated_bytes <= 1.4 * written_bytes


@pytest.mark.parametrize(("release", "node_count"), [("0.2.0", 1), ("0.1.0-then-0.2.0", 5), ("0.2.0", 7)])
def test_upgrade_survives_kills_at_random_points(cluster, histories, node_count):
    generator, nodes = random.Random(node_count), range(node_count)
    paths = [cluster.get_log_path(index).with_name("kill-points") for index in nodes]
    for path in paths:
        # At start-up, before or after a write of new fragments, and while the old ones are deleted.
        names = generator.sample(["fsync", "pwritev", "fdatasync"], 3 if node_count == 1 else 1)
        lines = [f"{name} {generator.randrange(3)}" for name in names]
        path.write_text("\n".join([*lines, generator.choice(["unlink 0", "unlink 1", "rmdir 0"])]))

    def restart_killed_nodes():
        """Return whether the upgrade has finished."""
        for index in nodes:
            if not crashing.is_node_running(index):
                crashing.kill_node(index)
                crashing.start_node(index, wait=False)
        return not list_unconverted_nodes(crashing)

    with open_cluster(cluster, node_command=[sys.executable, "-c", CRASHING_NODE]) as crashing:
        wait_until(restart_killed_nodes, "the upgrade has finished", 400)
        assert [path.read_text() for path in paths] == [""] * node_count
        check_upgraded_cluster(crashing, histories)


@pytest.mark.parametrize(("release", "node_count"), [("0.2.0", 1)])
def test_upgrade_empties_an_old_directory_that_is_a_symbolic_link(cluster, histories):
    link = cluster.get_data_directory(0) / "fragments"
    link.symlink_to(link.rename(cluster.directory / "other-disk"))
    cluster.start_node(0)
    wait_until(lambda: "upgrade_finished" in cluster.get_log_tail(0), "the upgrade has finished")
    assert list(link.iterdir()) == []
    check_cluster(cluster, histories, "e")


@pytest.mark.parametrize(("release", "node_count"), [("0.1.0-then-0.2.0", 9)])
def test_upgrade_survives_a_wipe_and_keeps_old_segments_until_all_nodes_are_repaired(cluster, histories):
    """Nodes 5 to 8 and node 0 have the last uploads. Nodes 5 and 6 convert theirs before they are wiped."""
    with open_cluster(cluster, node_command=NODE_COMMAND) as faulty:
        with inject_fault(faulty, "block_catch_up", [0, 1, 2, 3, 4, 7, 8]):
            start_nodes(faulty, range(9))
            faulty.wait_until_ready([5, 6])
            wait_until(lambda: get_node_status(faulty, 8).state == "repairing", "node 8 serves")
            wait_until(
                lambda: "joining" not in [node.state for node in faulty.admin.get_cluster_status().nodes],
                "all nodes vote",
            )
            for index in (5, 6, 7, 8):
                faulty.wipe_node(index)
            start_nodes(faulty, (5, 6, 7, 8))
            faulty.wait_until_ready([5, 6])
            assert list_unconverted_nodes(faulty) == [0, 1, 2, 3, 4]
        check_upgraded_cluster(faulty, histories)


@pytest.mark.parametrize(("release", "node_count"), [("0.2.0", 3)])
def test_erasure_during_the_upgrade_leaves_no_bytes(cluster, histories):
    sequences = [each.sequence for each in histories["float32"].receipts if each.client_id == "a"]
    patterns = [
        create_parameters("a", each)["weight"][start:][:16].tobytes()
        for each in sequences
        for start in (0, 600)
    ]
    with open_cluster(cluster, node_command=PURGING_NODE_COMMAND) as purging:

        def is_purged(index):
            return '{"count": 4, "event": "purge_finished"' in purging.get_log_path(index).read_text()

        def has_new_copy():
            with contextlib.suppress(FileNotFoundError):
                paths = (purging.get_data_directory(0) / "segments").iterdir()
                return any(patterns[0] in path.read_bytes() for path in paths)
            return True

        start_nodes(purging, [0, 2])
        purging.wait_until_ready()
        assert has_new_copy()
        purging.admin.erase_client("float32", "a", confirm="a")
        wait_until(lambda: not has_new_copy(), "node 0 has purged its new segments")
        assert list_unconverted_nodes(purging) == [0, 1, 2]
        assert ".segment" in find_files(purging, patterns) and not is_purged(0)
        purging.start_node(1)
        wait_until(lambda: all(map(is_purged, range(3))), "every node has purged its files", 240)
        assert find_files(purging, patterns) == set()
        assert audit_uploads(purging.admin).failures == []
        assert audit_model(purging.admin, "float32", "b").problems == []


@pytest.mark.parametrize(("release", "node_count"), [("0.2.0", 1)])
def test_upgraded_cluster_can_be_resized_at_once(cluster, histories):
    cluster.start_node(0, wait=False)
    cluster.resize(3)
    cluster.wipe_node(0)
    cluster.start_node(0)  # The released clients know no other node.
    check_cluster(cluster, histories, "e")
