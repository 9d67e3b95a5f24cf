"""The pure decisions of membership, and the state file."""

import itertools
import json
import random
import zlib
from dataclasses import replace

import pytest

from fedkin.cluster.etcd.leadership import CommitDelays
from fedkin.cluster.etcd.member_state import StateFile, write_bootstrap_marker
from fedkin.cluster.membership.replacement import (
    EtcdMember,
    Step,
    get_retired_url,
    plan_addition,
    plan_eviction,
    plan_promotion,
)
from fedkin.cluster.membership.witness import WITNESS_TIMEOUT_S, has_enough_witnesses
from fedkin.cluster.provision import ClusterDirectory, create_member
from fedkin.protocol.errors import ConfigurationError


class ReplacementModel:
    """etcd's membership, and nodes whose planned step is applied later, when the list may have changed."""

    def __init__(self, node_count: int) -> None:
        self.node_count = node_count
        self.members = {i + 1: EtcdMember(i + 1, f"node-{i}", f"url-{i}", False) for i in range(node_count)}
        self.member_ids: dict[int, int | None] = {index: index + 1 for index in range(node_count)}
        self.pending_steps = {}
        self._raft_indexes = itertools.count(1)
        self._new_ids = itertools.count(node_count + 1)

    def get_unjoined_nodes(self) -> list[int]:
        voter_ids = {member.id for member in self.members.values() if not member.is_learner}
        return [index for index, member_id in self.member_ids.items() if member_id not in voter_ids]

    def wipe_node(self, index: int) -> None:
        self.member_ids[index] = None
        self.pending_steps.pop(index, None)

    def count_voters(self) -> int:
        return sum(not member.is_learner for member in self.members.values())

    def plan_step(self, index: int, *, may_remove_learner: bool = True) -> None:
        members, member_id = list(self.members.values()), self.member_ids[index]
        step = (
            plan_addition(members, f"node-{index}", f"url-{index}")
            if member_id is None
            else plan_promotion(members, member_id, self.node_count)
        )
        is_timed_out = step.action == "wait" and step.member_id and may_remove_learner
        if member_id is None and (step.action == "remove" or is_timed_out):
            step = plan_eviction(members, self.node_count)
        if step.action == "remove":  # `advance_node` would drop the removal of a healthy voter.
            assert self.members[step.member_id].is_learner or self.members[step.member_id].is_retired
        self.pending_steps[index] = step, next(self._raft_indexes)

    def apply_step(self, index: int) -> Step:
        step, raft_index = self.pending_steps.pop(index)
        member = self.members.get(step.member_id)
        if step.action == "restart":
            self.member_ids[index] = None
        elif step.action == "add" and not any(member.is_learner for member in self.members.values()):
            member_id = self.member_ids[index] = next(self._new_ids)
            self.members[member_id] = EtcdMember(member_id, "", f"url-{index}", True, step.member_id)
        elif member and step.action == "retire":
            self.members[member.id] = replace(member, peer_url=get_retired_url(member.id, raft_index))
        elif member and step.action == "promote":
            self.members[member.id] = replace(member, name=f"node-{index}", is_learner=False)
        elif member and step.action == "remove":
            del self.members[member.id]
        return step

    def advance_node(self, index: int, *, may_remove_learner: bool) -> None:
        """Any request may be delayed, except that an eviction does not arrive after the promotion."""
        if index not in self.pending_steps:
            return self.plan_step(index, may_remove_learner=may_remove_learner)
        step, _ = self.pending_steps[index]
        member = self.members.get(step.member_id)
        if step.action == "remove" and member and member.name and not member.is_retired:
            del self.pending_steps[index]
        else:
            self.apply_step(index)

    def run_until(self, index: int, action: str) -> None:
        """Leave the node's first step with `action` pending, as a pause before its request does."""
        self.plan_step(index)
        while self.pending_steps[index][0].action != action:
            assert self.apply_step(index).action != "done"
            self.plan_step(index)


def test_late_eviction_of_a_promoted_learner_leaves_a_quorum_of_intact_voters():
    """Node 1 pauses before it evicts the slow learner of node 0. Node 2 fails once node 0 is ready."""
    model = ReplacementModel(5)
    for index, action in ((0, "promote"), (1, "remove")):
        model.wipe_node(index)
        model.run_until(index, action)
    model.apply_step(0)
    model.wipe_node(2)
    model.run_until(2, "promote")
    model.apply_step(1)
    assert (model.count_voters(), model.get_unjoined_nodes()) == (3, [0, 1, 2])
    for index in [2, 1, 0] * 50:
        assert 5 - len(model.get_unjoined_nodes()) > model.count_voters() / 2
        model.advance_node(index, may_remove_learner=False)
        assert model.count_voters() >= 4
    assert (model.count_voters(), model.get_unjoined_nodes()) == (5, [])


def test_two_paused_replacements_remove_one_voter():
    """Node 0 pauses before it sends its retirement, and node 4 before it sends its removal."""
    model = ReplacementModel(5)
    for index, action in ((0, "retire"), (4, "remove")):
        model.wipe_node(index)
        model.run_until(index, action)
    model.apply_step(0)
    model.run_until(0, "promote")
    model.apply_step(4)
    assert model.count_voters() == 4


@pytest.mark.parametrize("node_count", [3, 5, 9, 31])
def test_concurrent_replacements_keep_the_voter_count_and_finish(node_count):
    generator, model = random.Random(node_count), ReplacementModel(node_count)
    for _ in range(20_000):
        unjoined = model.get_unjoined_nodes()
        index = generator.randrange(node_count)
        if generator.random() < 0.05 and len({*unjoined, index}) <= node_count // 2:
            model.wipe_node(index)
        elif unjoined:
            model.advance_node(generator.choice(unjoined), may_remove_learner=generator.random() < 0.1)
        assert model.count_voters() in (node_count - 1, node_count)
    for _ in range(20 * node_count):
        for index in model.get_unjoined_nodes():
            model.advance_node(index, may_remove_learner=False)
    assert sorted(member.peer_url for member in model.members.values()) == sorted(
        f"url-{index}" for index in range(node_count)
    )


@pytest.mark.parametrize(
    ("reply_count", "witness_count", "elapsed_s", "expected"),
    [
        (3, 3, 0, True),
        (2, 2, 0, False),
        (2, 2, WITNESS_TIMEOUT_S, True),
        (4, 2, 0, True),
        (4, 1, 1e6, False),
    ],
)
def test_a_node_of_five_needs_three_witnesses_or_two_after_waiting(
    reply_count, witness_count, elapsed_s, expected
):
    assert has_enough_witnesses(5, reply_count, witness_count, elapsed_s) is expected


@pytest.mark.parametrize(
    ("samples_s", "expected"),
    [([0.4, 0.4, 0.4], [1]), ([0.4, 0.01, 0.4], []), ([0.4, 0.4], []), ([0.04, 0.04, 0.04], [])],
)
def test_only_a_steadily_slow_leader_finds_a_faster_peer(samples_s, expected):
    delays = CommitDelays()
    for sample_s in samples_s:
        delays.add_sample(sample_s, {1: 0.005, 2: 0.2, 3: 0.0})
    assert delays.find_faster_peers() == expected


@pytest.fixture
def configs(tmp_path):
    files = ClusterDirectory(tmp_path)
    files.create([create_member("127.0.0.1", 7400 + 4 * index) for index in range(3)], tls=False)
    return files.load_configs()


def test_a_missing_or_corrupt_state_file_means_an_empty_disk(configs):
    assert StateFile(configs[0]).state.phase == "replace"
    write_bootstrap_marker(configs[0])
    assert StateFile(configs[0]).state.phase == "bootstrap"
    path = configs[0].data_path / "etcd" / "membership"
    path.write_bytes(path.read_bytes().replace(b"[1,0]", b"[9,0]"))
    assert StateFile(configs[0]).state.phase == "replace"


async def test_a_state_file_of_format_version_1_is_saved_as_version_3(configs):
    write_bootstrap_marker(configs[0])
    path = configs[0].data_path / "etcd" / "membership"
    fields = json.loads(path.read_bytes().partition(b" ")[2])
    del fields["protocol_version"]
    body = json.dumps(fields | {"format_version": 1, "etcd_versions": {"0": [3, 4]}}).encode()
    path.write_bytes(b"%08x %s" % (zlib.crc32(body), body))
    await StateFile(configs[0]).save()
    fields = json.loads(path.read_bytes().partition(b" ")[2])
    assert (fields["format_version"], fields["etcd_versions"]) == (3, {"0": [3, 4, 0]})


def test_the_disk_of_another_node_is_refused(configs):
    write_bootstrap_marker(configs[0])
    configs[0].data_path.rename(configs[1].data_path)
    with pytest.raises(ConfigurationError, match="belongs to another node"):
        StateFile(configs[1])
