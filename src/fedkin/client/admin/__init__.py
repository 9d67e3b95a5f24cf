"""The administrator's side: the client, enrollment, resumption and audits."""

from fedkin.client.admin.api import ChangePendingError
from fedkin.client.admin.client import AdminClient

__all__ = ["AdminClient", "ChangePendingError"]
