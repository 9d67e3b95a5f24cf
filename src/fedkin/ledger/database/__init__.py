"""`ledger.sqlite`: checkpoints of the state, and the list of the history's files."""

from fedkin.ledger.database.checkpoints import create_checkpoint
from fedkin.ledger.database.database import Database

__all__ = ["Database", "create_checkpoint"]
