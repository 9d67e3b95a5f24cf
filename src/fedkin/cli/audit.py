"""`fedkin audit`: read the audit log, recompute a model from its lineage, or verify every retained upload."""

import sys

import click

from fedkin.cli.audit_log import show_audit_log
from fedkin.cli.options.admin import json_option, pass_admin_client, print_json, print_table
from fedkin.client.admin import AdminClient
from fedkin.client.admin.audit import audit_model, audit_uploads


@click.group("audit")
def command() -> None:
    """Read the audit log, recompute models and verify stored uploads. A failure exits with status 1."""


command.add_command(show_audit_log)


@command.command("model")
@click.argument("federation")
@click.argument("client_id")
@click.option(
    "--version", type=click.IntRange(0), help="The version to recompute.  [default: the current one]"
)
@json_option
@pass_admin_client
def recompute_model(
    admin: AdminClient, federation: str, client_id: str, version: int | None, as_json: bool
) -> None:
    """Fetch the uploads that a model lists, and check that their weighted sum has the model's digest."""
    audit = audit_model(admin, federation, client_id, version)
    if as_json:
        print_json(audit)
    else:
        print_table(
            ["client_id", "sequence", "round_id", "weight", "digest"],
            (
                (entry.client_id, entry.sequence, entry.round_id, f"{entry.weight:.6f}", entry.digest[:16])
                for entry in audit.model.lineage
            ),
        )
        for problem in audit.problems:
            click.echo(problem)
        click.echo(
            f"{'FAILED' if audit.problems else 'OK'}: version {audit.model.version} of {client_id}, "
            f"{len(audit.model.lineage)} inputs, digest {audit.model.digest}"
        )
    sys.exit(1 if audit.problems else 0)


@command.command("uploads")
@json_option
@pass_admin_client
def verify_uploads(admin: AdminClient, as_json: bool) -> None:
    """Check that every retained upload is readable and would survive the loss of any minority of nodes."""
    audit = audit_uploads(admin)
    if as_json:
        print_json(audit)
    else:
        if audit.failures:
            print_table(
                ["federation", "client_id", "sequence", "problem", "fragments_needed", "holders"],
                (
                    (
                        *(report.federation, report.receipt.client_id, report.receipt.sequence),
                        "not durable" if report.is_readable else "unreadable",
                        *(report.data_fragment_count, report.holders),
                    )
                    for report in audit.failures
                ),
            )
        click.echo(
            f"{'FAILED' if audit.failures else 'OK'}: {audit.upload_count} retained uploads, "
            f"{audit.unreadable_count} unreadable, {audit.not_durable_count} not durable"
        )
    sys.exit(1 if audit.failures else 0)
