"""Keeps a late request from changing a state that its sender never saw.

A handler reads the state, checks the precondition, and names what it read in its record, which the state
machine checks again. So a change applies to the state that its sender names. If it names none, the change
applies to a state that existed while the sender was still waiting, and when the request arrived.
"""

import math
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from fedkin.ledger.state import Federation
from fedkin.protocol.errors import ConflictError, OutcomeUnknownError, UnavailableError
from fedkin.server.state.context import NodeContext
from fedkin.server.state.phases import get_history_id

_MAX_UNCHECKED_AGE_S = 0.25
"""No sender gives up, repeats a request and makes another change so soon. A replica can lag by less."""
_ARRIVAL_TOLERANCE_S = 0.02
"""The kernel measures the age of a request in ticks of up to 10 ms."""


@dataclass(frozen=True)
class Precondition:
    is_abandoned: Callable[[], bool]
    history_id: str = ""
    generation: int | None = None
    """Of what the request changes: a client's credential, the settings or the phase."""
    arrived_at: float = math.inf
    """The monotonic time at which a request that does not name a state reached this machine."""

    def check_history(self, context: NodeContext, federation: Federation | None) -> None:
        """No `await` may separate this call from the reads of the state that the record names."""
        if self.is_abandoned():
            raise UnavailableError("the sender closed the connection before the change began")
        if (
            federation
            and time.monotonic() > self.arrived_at + _MAX_UNCHECKED_AGE_S
            and context.registry.get_runtime(federation.name).changed_at
            > self.arrived_at + _ARRIVAL_TOLERANCE_S
        ):
            raise UnavailableError(
                f"federation {federation.name!r} changed while this request waited at the node, so it was "
                "not applied: repeat it if it is still intended"
            )
        if federation and self.history_id:
            history_id = get_history_id(context.config.cluster_id, context.state, federation)
            if history_id != self.history_id:
                raise ConflictError(
                    f"federation {federation.name!r} was restored or imported meanwhile: its history_id is "
                    f"{history_id!r}, expected {self.history_id[:200]!r}"
                )


def check_generation(subject: str, generation: int, expected_generation: int | None) -> None:
    if expected_generation not in (None, generation):
        raise ConflictError(
            f"{subject} changed meanwhile: its generation is {generation}, expected {expected_generation}"
        )


def create_repetition_error(cause: str, parameter_names: str) -> ConflictError:
    """For a request without a precondition that equals one whose effect was reversed since."""
    return ConflictError(
        f"{cause}, so this may be a delayed copy of the earlier request: if it is a new one, pass "
        f"{parameter_names}"
    )


@contextmanager
def report_partial_change() -> Iterator[None]:
    """For the steps after a commit, whose failure must not claim that nothing was applied."""
    try:
        yield
    except UnavailableError as error:
        raise OutcomeUnknownError(f"the change may be applied in part; repeat it: {error}") from error
