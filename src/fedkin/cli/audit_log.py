"""`fedkin audit log`: who changed or downloaded what, when and from where."""

import time

import click

from fedkin.cli.options.admin import format_time, json_option, pass_admin_client, print_json, print_table
from fedkin.cli.options.settings import parse_duration
from fedkin.client.admin import AdminClient
from fedkin.protocol.audit_log import AuditEntry

_MAX_SHOWN_CLIENT_COUNT = 3
_MAX_SHOWN_DETAILS_LENGTH = 100


@click.command("log")
@click.option(
    "--since", "age_s", metavar="DURATION", callback=parse_duration, help="Largest age, such as 30d."
)
@click.option("--actor", metavar="NAME", help="Only the requests of this token. The admin token is 'admin'.")
@click.option("--federation", metavar="NAME", help="Only the entries of this federation.")
@click.option("--client", "client_id", metavar="ID", help="Only the entries that name this client.")
@json_option
@pass_admin_client
def show_audit_log(
    admin: AdminClient,
    age_s: float | None,
    actor: str | None,
    federation: str | None,
    client_id: str | None,
    as_json: bool,
) -> None:
    """List the changes, the downloads of parameters and the counts of refused requests, oldest first."""
    entries = [
        entry
        for entry in admin.iterate_audit_log(start_time_s=0.0 if age_s is None else time.time() - age_s)
        if actor in (None, entry.actor)
        and federation in (None, entry.federation)
        and client_id in (None, *entry.client_ids)
    ]
    if as_json:
        print_json(entries)
    else:
        print_table(
            ["TIME", "ACTOR", "ADDRESS", "OPERATION", "OUTCOME", "SUBJECT"], map(_format_entry, entries)
        )


def _format_entry(entry: AuditEntry) -> list[str]:
    hidden_count = len(entry.client_ids) - _MAX_SHOWN_CLIENT_COUNT
    subject_parts = [
        entry.federation,
        ", ".join(entry.client_ids[:_MAX_SHOWN_CLIENT_COUNT]),
        f"and {hidden_count:,} more" if hidden_count > 0 else "",
        entry.details[:_MAX_SHOWN_DETAILS_LENGTH],
    ]
    return [
        format_time(entry.time_s),
        entry.actor or "(unknown)",
        entry.address,
        entry.operation,
        entry.outcome + (f" ({entry.request_count:,} times)" if entry.request_count > 1 else ""),
        # The sender chose this text, and a line break in it would look like another entry.
        " ".join(filter(None, subject_parts)).encode("unicode_escape").decode(),
    ]
