"""The messages of `fedkin cluster resize`."""

from typing import Literal

from msgspec import Struct

from fedkin.protocol.members import Member

ResizeStep = Literal["joining", "converting", "sealed"]


class ResizeRequest(Struct, frozen=True, forbid_unknown_fields=True):
    generation: int
    """`ResizeStatus.last_generation` plus 1. A repeated request changes nothing."""
    members: list[Member]
    """A machine that stays changes only its two etcd ports, which it must, and its zone. Any other has
    `generation` as its `first_generation`."""


class NodeProgress(Struct, frozen=True):
    index: int
    state: Literal["unreachable", "joining", "waiting", "converting", "converted"]
    remaining_upload_count: int = 0
    error: str = ""


class ResizeStatus(Struct, frozen=True):
    generation: int
    members: list[Member]
    last_generation: int
    """That of the running, finished or cancelled resize that began last."""
    step: ResizeStep | None = None
    """None unless a resize is running. It can be cancelled until it is `sealed`."""
    target_members: list[Member] = []
    target_nodes: list[NodeProgress] = []
    answering_node_index: int | None = None
