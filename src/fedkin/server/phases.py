"""What a federation's phase permits, and the floor of the counters after a restore."""

import time

from fedkin.ledger.state import Federation, LedgerState
from fedkin.protocol.errors import FederationMovedError, OverloadedError, UploadRefusedError


def compute_counter_floor() -> int:
    """Return the Unix time in milliseconds.

    No backup knows the versions that were assigned after it, also by earlier restores of the same backup.
    No client gets 1,000 versions a second, so this number is above all of them.
    """
    return time.time_ns() // 1_000_000


def check_not_moved(state: LedgerState, name: str) -> None:
    if location := state.cluster.locations.get(name):
        raise FederationMovedError(
            f"federation {name!r} has moved to {', '.join(location.endpoints)}", location
        )


def check_active(federation: Federation) -> None:
    """Raise a retryable error unless the federation serves clients."""
    phase = federation.lifecycle.phase
    if phase == "suspended":
        raise UploadRefusedError(
            f"federation {federation.name!r} was restored from a backup, and is suspended until its "
            "administrator runs 'fedkin federation resume'"
        )
    if phase != "active":
        # Clients wait out an overload for ten times their timeout, which is longer than any pause.
        raise OverloadedError(f"federation {federation.name!r} is being moved or imported")
