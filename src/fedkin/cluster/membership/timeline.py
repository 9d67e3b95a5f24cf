"""Pure decisions on the timeline in which a starting node takes part. See journal/bugs/histories.md.

A timeline begins with a bootstrap, or when a quorum starts from copies of its disks. Raft cannot tell two
timelines apart, because their members have the same ids and their entries the same indexes.
"""

import secrets
import time
from collections.abc import Mapping
from typing import Literal, NamedTuple

import msgspec

from fedkin.cluster.etcd.member_state import DiskVersion, Founder, Phase, Timeline
from fedkin.cluster.etcd.version import EtcdVersion
from fedkin.ledger.placement.durability import get_fault_tolerance, get_quorum_size

UNUSED_LOG_PREFIX = "unused-"
"""Begins the id of a timeline that copies found in a resize's target before the seal. That log has no entry
that the copies could lack, so the timeline is no restore."""


class DiskReport(msgspec.Struct, frozen=True):
    """What a node tells its peers about its disk."""

    node_index: int
    phase: Phase
    timeline: Timeline | None
    copy_id: str
    """Set while the disk is a copy that has neither founded a timeline nor been taken for an old disk."""
    disk_versions: list[DiskVersion]
    etcd_versions: dict[int, EtcdVersion]
    may_resume_member: bool = False
    last_raft_entry: tuple[int, int] | None = None
    """The (term, index) at which a copy's Raft log ends, if its write-ahead log is readable."""

    @property
    def disk_version(self) -> DiskVersion:
        return self.disk_versions[self.node_index]

    def is_witness_of(self, timeline: Timeline | None) -> bool:
        """Whether the disk is in `timeline`, and is not known to be empty, old or a copy."""
        return self.timeline == timeline and self.phase != "replace" and not self.copy_id


class Decision(NamedTuple):
    action: Literal["wait", "keep", "replace", "refuse"]
    """`keep`: the disk check follows. `replace`: the node needs a new member and a new incarnation."""
    timeline: Timeline | None = None


def choose_timeline(
    own: DiskReport, peers: Mapping[int, DiskReport], *, is_waiting_over: bool, is_log_unused: bool = False
) -> Decision:
    """Decide from the reports of the reachable `peers`. No timeline is founded before `is_waiting_over`."""
    node_count = len(own.disk_versions)
    if other := find_other_timeline(own, peers) or _find_missed_timeline(own, peers):
        if is_founder(own, other) or _can_found(own, other):
            return Decision("keep", other)
        return Decision("replace" if _is_contained(own, other) else "refuse", other)
    if own.copy_id:
        return _choose_for_copy(own, peers, is_waiting_over, UNUSED_LOG_PREFIX * is_log_unused)
    if own.timeline:
        timelines = [own.timeline, *_list_timelines(peers)]
        # Nodes that stall can propose at once. If all have chosen and no quorum has, they take the lowest id.
        outsider_count = sum(
            bool(peer.copy_id) and not any(is_founder(peer, each) for each in timelines)
            for peer in peers.values()
        )
        is_complete = len(timelines) + outsider_count == node_count
        if is_complete and timelines.count(own.timeline) < get_quorum_size(node_count):
            lowest = min(timelines, key=lambda each: each.id)
            if lowest != own.timeline and _can_found(own, lowest):
                return Decision("keep", lowest)
        peer_count = sum(peer.timeline == own.timeline and not peer.copy_id for peer in peers.values())
        return Decision("keep" if peer_count >= get_fault_tolerance(node_count) else "wait", own.timeline)
    if own.phase != "bootstrap":
        return Decision("wait")
    if timelines := _list_timelines(peers):
        timeline = max(timelines, key=timelines.count)
        return Decision("replace" if timeline.founders else "keep", timeline)
    candidates = [own, *(peer for peer in peers.values() if peer.phase == "bootstrap")]
    if is_waiting_over and _is_proposer(own, candidates):
        return Decision("keep", Timeline(secrets.token_hex(8)))
    return Decision("wait")


def find_other_timeline(own: DiskReport, peers: Mapping[int, DiskReport]) -> Timeline | None:
    """Return the timeline of a quorum of `peers`, unless it is the node's own."""
    timelines, quorum_size = _list_timelines(peers), get_quorum_size(len(own.disk_versions))
    return next(
        (each for each in timelines if each != own.timeline and timelines.count(each) >= quorum_size), None
    )


def is_founder(report: DiskReport, timeline: Timeline | None) -> bool:
    """Whether `timeline` was founded with this very copy."""
    founder = timeline and timeline.founders.get(report.node_index)
    return bool(founder and founder.copy_id == report.copy_id)


def _find_missed_timeline(own: DiskReport, peers: Mapping[int, DiskReport]) -> Timeline | None:
    """Return a timeline of copies that contains the disk, and in which a peer has run but this node has not.

    A founder runs only once a quorum has chosen its timeline, so one such peer is enough.
    """
    for peer in peers.values():
        if (
            own.phase == "member"
            and peer.timeline
            and peer.timeline != own.timeline
            and peer.is_witness_of(peer.timeline)
            and not get_unused_founder(peer)
            and peer.disk_versions[own.node_index] <= own.disk_version
            and _is_contained(own, peer.timeline)
        ):
            return peer.timeline
    return None


def _choose_for_copy(
    own: DiskReport, peers: Mapping[int, DiskReport], is_waiting_over: bool, id_prefix: str
) -> Decision:
    """A copy may lack the entries of its last second, so it votes only in a timeline that begins with it."""
    assert own.timeline
    if timeline := next((each for each in _list_timelines(peers) if is_founder(own, each)), None):
        return Decision("keep", timeline)
    if sum(peer.is_witness_of(own.timeline) for peer in peers.values()) >= get_quorum_size(
        len(own.disk_versions)
    ):
        return Decision("replace", own.timeline)
    copies = [own, *(peer for peer in peers.values() if peer.copy_id and peer.timeline == own.timeline)]
    candidates = [
        copy
        for copy in copies
        if all(other.disk_versions[copy.node_index] <= copy.disk_version for other in copies)
    ]
    if not (is_waiting_over and _is_proposer(own, candidates)):
        return Decision("wait")
    founders = {each.node_index: Founder(each.copy_id, each.disk_version) for each in candidates}
    # A leader's log is at least as current as those of the quorum that has elected it.
    entries = sorted(each.last_raft_entry for each in candidates if each.last_raft_entry is not None)
    minority = get_fault_tolerance(len(own.disk_versions))
    last_raft_entry = entries[minority] if len(entries) > minority else None
    min_term = time.time_ns() // 10**6
    return Decision(
        "keep",
        Timeline(id_prefix + secrets.token_hex(8), own.timeline.id, founders, min_term, last_raft_entry),
    )


def _can_found(own: DiskReport, timeline: Timeline) -> bool:
    """Whether the disk has not run since it was bootstrapped, or is a founder of `timeline` too."""
    if own.phase == "bootstrap":
        # Copies keep the etcd member ids of an earlier timeline, which a bootstrap cannot derive.
        return own.disk_version == (1, 0) and not timeline.founders
    founder = get_unused_founder(own)
    return founder is not None and founder == timeline.founders.get(own.node_index)


def get_unused_founder(own: DiskReport) -> Founder | None:
    founder = own.timeline.founders.get(own.node_index) if own.timeline and not own.copy_id else None
    return founder if founder and founder.disk_version == own.disk_version else None


def _is_proposer(own: DiskReport, candidates: list[DiskReport]) -> bool:
    """The candidate with the lowest index chooses the id. The others adopt it."""
    indexes = [each.node_index for each in candidates]
    return len(indexes) >= get_quorum_size(len(own.disk_versions)) and own.node_index == min(indexes)


def _is_contained(own: DiskReport, timeline: Timeline) -> bool:
    """Whether `timeline` has everything that the disk has.

    Every quorum includes a founder, so a disk that ran on after the copies has seen a later version of one.
    """
    is_empty = own.phase == "replace" and own.disk_version <= (1, 0)
    if own.timeline is None or own.phase == "bootstrap" or is_empty:
        return True
    timeline_id = own.timeline.parent_id if get_unused_founder(own) else own.timeline.id
    return timeline.parent_id == timeline_id and all(
        own.disk_versions[index] <= founder.disk_version for index, founder in timeline.founders.items()
    )


def _list_timelines(peers: Mapping[int, DiskReport]) -> list[Timeline]:
    return [peer.timeline for peer in peers.values() if peer.timeline and not peer.copy_id]
