"""Backs up, restores and moves a federation."""

from fedkin.client.transfer.operations import (
    back_up_federation,
    cancel_move,
    move_federation,
    restore_federation,
    verify_backup,
)

__all__ = ["back_up_federation", "cancel_move", "move_federation", "restore_federation", "verify_backup"]
