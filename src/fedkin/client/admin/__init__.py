"""The administrator's side: the client, its change log, enrollment and audits."""

from fedkin.client.admin.client import AdminClient

__all__ = ["AdminClient"]
