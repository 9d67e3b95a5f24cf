"""The planner and the ledger's rules, against simulated machines that fail at every step."""

import random
from collections import Counter
from dataclasses import dataclass, field

import msgspec
import pytest
from msgspec.structs import replace

from fedkin.cluster.network.peers import PeerStatus
from fedkin.cluster.provision import create_member
from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.placement.grid import create_node_mask
from fedkin.ledger.records import (
    ConvertedRecord,
    FounderRecord,
    IncarnationRecord,
    ResizeRecord,
    ResizeStepRecord,
    StandbyRecord,
)
from fedkin.ledger.rules.resize import is_acting
from fedkin.ledger.rules.rounds import ROUND_ROW_STRUCT
from fedkin.ledger.state import ClusterState
from fedkin.server.resize.planner import ABSENCE_TIMEOUT_S, MAX_SEALED_DURATION_S, check_invariants, plan_step
from tests.ledger.records import LedgerDriver

NODE_COUNTS = (1, 3, 5, 7, 9, 15)


@dataclass
class Machine:
    incarnation: int = 1
    is_up: bool = True
    is_repaired: bool = True
    parity_counts: dict = field(default_factory=dict)
    """By layout tag and upload sequence."""
    is_wiped: bool = False
    """Until the ledger knows of the empty disk, which counts as one of the minority that may be lost."""


class Simulation:
    """Records are built from one state, and can be applied late, twice or never."""

    def __init__(self, node_count, seed):
        self.generator, self.driver = random.Random(seed), LedgerDriver(node_count)
        self.members = {0: [create_member(f"n{index}", 7400) for index in range(node_count)]}
        self.machines = {(index, 0): Machine() for index in range(node_count)}
        self.registered_machines = self.list_acting_machines()
        self.pending_records, self.sequences, self.last_sequence, self.counts = [], [], 0, Counter()

    @property
    def cluster(self):
        return self.driver.cluster

    def list_acting_machines(self):
        items = self.machines.items()
        return {node: each for (node, first), each in items if is_acting(self.cluster, node, first)}

    def begin_resize(self, node_count, replaced_count=0):
        generation, current = (
            self.cluster.last_generation + 1,
            self.members[self.cluster.configuration.generation],
        )
        members = self.members[generation] = [
            current[node]
            if replaced_count <= node < len(current)
            else replace(create_member(f"n{node}-{generation}", 7400), first_generation=generation)
            for node in range(node_count)
        ]
        assert self.apply_record(ResizeRecord(generation, members, current)) is Verdict.APPLIED
        for node in self.cluster.resize.new_nodes:
            self.machines[node, generation] = Machine(100 * generation)

    def apply_record(self, record):
        generation, machines = self.cluster.configuration.generation, self.list_acting_machines()
        last_upload_id, verdict = self.cluster.last_upload_id, self.driver.apply(record).verdict
        check_invariants(self.cluster)
        if verdict is Verdict.APPLIED:
            self.counts[getattr(record, "action", type(record).__name__)] += 1
            if isinstance(record, IncarnationRecord):
                machine = self.registered_machines[record.node_index] = machines[record.node_index]
                assert machine is self.machines[record.node_index, record.first_generation]
                if machine.is_wiped and machine.incarnation == record.incarnation:
                    machine.parity_counts, machine.is_wiped = {}, False
            elif self.cluster.last_upload_id > last_upload_id:
                sequence = getattr(record, "sequence", None) or ROUND_ROW_STRUCT.unpack(record.rows)[2]
                self.sequences.append(sequence)
                self.assert_durable([sequence])
        if generation != self.cluster.configuration.generation:
            assert all(
                self.registered_machines[node] is machines[node]
                for node in self.cluster.resize.replaced_nodes
            )
            self.assert_durable(self.sequences)
        return verdict

    def assert_durable(self, sequences):
        """The fragments on the disks must survive any minority of the current configuration."""
        configuration, machines = self.cluster.configuration, self.registered_machines
        for sequence in sequences:
            counts = [
                machines[node].parity_counts.get((configuration.layout_tag, sequence), -1)
                for node in range(configuration.node_count)
            ]
            assert any(
                configuration.grid.is_durable(
                    create_node_mask(node for node, each in enumerate(counts) if each >= count), count
                )
                for count in set(counts) - {-1}
            )

    def store_upload(self):
        """Any subset of the nodes replies in time."""
        self.last_sequence += 1
        placements, machines = [], self.list_acting_machines()
        for configuration in self.cluster.list_configurations():
            grid, key = configuration.grid, (configuration.layout_tag, self.last_sequence)
            nodes = [
                node
                for node in range(grid.node_count)
                if self.is_serving(node) and self.generator.random() < 0.85
            ]
            count = self.generator.choice([grid.standard_parity_count, grid.full_parity_count])
            for node in nodes:
                machines[node].parity_counts[key] = max(count, machines[node].parity_counts.get(key, 0))
            placements.append((key[0], {node: machines[node].incarnation for node in nodes}, count))
        upload = self.driver.create_upload("a", self.last_sequence, placements=placements)
        round_record = replace(self.driver.create_round([upload]), placements=placements)
        self.pending_records.append(self.generator.choice([upload, round_record]))

    def is_serving(self, node):
        machine = self.list_acting_machines().get(node)
        return bool(machine and machine.is_up and machine.incarnation == self.cluster.nodes[node].incarnation)

    def run_machine(self, node, first_generation):
        """Do what `Node` and `ResizeDriver` do next."""
        machine, cluster, resize = self.machines[node, first_generation], self.cluster, self.cluster.resize
        if is_acting(cluster, node, first_generation) and not self.is_serving(node):
            return IncarnationRecord(
                node, cluster.nodes[node].incarnation, machine.incarnation, first_generation
            )
        if not (resize and resize.target.has_machine(node, first_generation)) or resize.step == "sealed":
            return None
        target = resize.target
        if node not in resize.founder_ids:
            return FounderRecord(target.generation, node, str(machine.incarnation))
        if resize.step == "joining":
            return StandbyRecord(target.generation, node, resize.step_position)
        for key in ((target.layout_tag, sequence) for sequence in self.sequences):
            machine.parity_counts[key] = max(
                target.grid.standard_parity_count, machine.parity_counts.get(key, 0)
            )
        return ConvertedRecord(target.generation, node, machine.incarnation, resize.step_position)

    def plan_step(self, waited_s):
        resize, generation = self.cluster.resize, self.cluster.configuration.generation
        statuses = {
            node: PeerStatus(
                is_serving=self.is_serving(node),
                generation=generation,
                is_target_voting=node in resize.founder_ids,
                is_target_repaired=machine.is_repaired,
            )
            for node, machine in self.list_acting_machines().items()
            if machine.is_up
        }
        return plan_step(self.cluster, statuses, waited_s)

    def fail_minority(self):
        for machine in self.machines.values():
            machine.is_up = True
        machines = self.list_acting_machines()
        for node in self.generator.sample(
            sorted(machines), self.generator.randint(0, self.cluster.node_count // 2)
        ):
            machines[node].is_up = False
            if self.generator.random() < 0.5:
                machines[node].incarnation += 1
                machines[node].is_wiped = True

    def restart_all_nodes(self):
        """Only the checkpoint remains."""
        state = self.driver.machine.state
        state.cluster = msgspec.msgpack.decode(msgspec.msgpack.encode(state.cluster), type=ClusterState)

    def run_random_event(self):
        generator, records = self.generator, self.pending_records
        event = generator.choices(["work", "plan", "upload", "fail", "restart"], [4, 6, 6, 1, 1])[0]
        if event == "work":
            records += [
                self.run_machine(*key)
                for key, each in self.machines.items()
                if each.is_up and generator.random() < 0.8
            ]
        elif event == "plan":
            records.append(self.plan_step(generator.choice([0, ABSENCE_TIMEOUT_S])))
        else:
            {"upload": self.store_upload, "fail": self.fail_minority, "restart": self.restart_all_nodes}[
                event
            ]()
        generator.shuffle(records)
        self.pending_records = []
        for record in filter(None, records):
            if generator.random() < 0.7:
                self.apply_record(record)
                if generator.random() < 0.8:
                    continue
            self.pending_records.append(record)

    def finish_without_faults(self):
        for machine in self.machines.values():
            machine.is_up = True
        for _ in range(10):
            for key in self.machines:
                if record := self.run_machine(*key):
                    self.apply_record(record)
            if self.cluster.resize and (record := self.plan_step(MAX_SEALED_DURATION_S)):
                self.apply_record(record)
        assert not self.cluster.resize


def run_simulation(seed):
    generator = random.Random(seed)
    simulation = Simulation(generator.choice(NODE_COUNTS), seed)
    for node_count in generator.choices(NODE_COUNTS, k=5):
        max_replaced_count = min(node_count, simulation.cluster.node_count) // 2
        simulation.begin_resize(
            node_count, generator.randint(0, max_replaced_count) * generator.randint(0, 1)
        )
        cancel = ResizeStepRecord(simulation.cluster.last_generation, "cancel")
        for _ in range(generator.randrange(120)):
            if simulation.cluster.resize:
                simulation.run_random_event()
        is_sealed = simulation.cluster.configuration.generation == cancel.generation
        if generator.random() < 0.3:
            assert (simulation.apply_record(cancel) is Verdict.APPLIED) != is_sealed
        else:
            is_sealed = True
        simulation.finish_without_faults()
        assert (simulation.cluster.configuration.generation == cancel.generation) == is_sealed
        assert not is_sealed or simulation.cluster.node_count == node_count
    return simulation.counts


@pytest.mark.parametrize("first_seed", range(0, 120, 30))
def test_uploads_are_durable_at_each_commit_and_switch_and_every_resize_ends(first_seed):
    counts = sum(map(run_simulation, range(first_seed, first_seed + 30)), Counter())
    assert all(
        counts[name]
        for name in ("convert", "suspend", "seal", "finish", "cancel", "StandbyRecord", "UploadRecord")
    )


@pytest.mark.parametrize(
    ("node_count", "down_nodes", "is_finished"),
    [(5, [1], True), (3, [1], True), (9, [1], True), (9, [1, 2], False), (7, [6], False)],
)
def test_node_that_stays_down_blocks_a_resize_only_if_it_is_new_or_needed(
    node_count, down_nodes, is_finished
):
    simulation = Simulation(5, 0)
    simulation.begin_resize(node_count)
    for (node, _), machine in simulation.machines.items():
        machine.is_up = node not in down_nodes
    for waited_s in [0] * 5 + [ABSENCE_TIMEOUT_S] * 5:
        for key, machine in simulation.machines.items():
            if machine.is_up and (record := simulation.run_machine(*key)):
                simulation.apply_record(record)
        if simulation.cluster.resize and (record := simulation.plan_step(waited_s)):
            assert waited_s
            simulation.apply_record(record)
    assert (simulation.cluster.configuration.generation == 1) == is_finished


@pytest.mark.parametrize(("node_count", "repairing_nodes"), [(3, [1, 2]), (9, [1, 2])])
def test_seal_waits_for_converted_nodes_that_repair_fragments(node_count, repairing_nodes):
    simulation = Simulation(1, 0)
    simulation.begin_resize(node_count)
    for _ in range(5):
        for key in simulation.machines:
            if record := simulation.run_machine(*key):
                simulation.apply_record(record)
        if (record := simulation.plan_step(0)) and record.action != "seal":
            simulation.apply_record(record)
    assert simulation.plan_step(0).action == "seal"
    machines = simulation.list_acting_machines()
    for node in repairing_nodes:
        machines[node].is_repaired = False
    assert simulation.plan_step(ABSENCE_TIMEOUT_S) is None
    machines[repairing_nodes[0]].is_repaired = True
    assert simulation.plan_step(0).action == "seal"
