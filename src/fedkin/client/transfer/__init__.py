"""Backs up, restores and moves a federation."""

from fedkin.client.transfer.archive_restore import list_omissions, restore_from_archive
from fedkin.client.transfer.backup import (
    abandon_backfill,
    back_up_federation,
    restore_federation,
    verify_backup,
)
from fedkin.client.transfer.move import cancel_move, move_federation

__all__ = [
    "abandon_backfill",
    "back_up_federation",
    "cancel_move",
    "list_omissions",
    "move_federation",
    "restore_federation",
    "restore_from_archive",
    "verify_backup",
]
