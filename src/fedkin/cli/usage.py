"""The report of what each federation uses."""

import click

from fedkin.cli.options.admin import json_option, pass_admin_client, print_json, print_table
from fedkin.client.admin import AdminClient
from fedkin.protocol.usage import FederationUsage


@click.command("usage")
@json_option
@pass_admin_client
def show_usage(admin: AdminClient, as_json: bool) -> None:
    """Show each federation's storage, and its uploads, refusals and latency in the last 5 to 10 minutes."""
    usages = admin.list_usage()
    if as_json:
        print_json(usages)
    else:
        print_usage(usages, len(usages))


def print_usage(usages: list[FederationUsage], max_row_count: int) -> None:
    """Print the federations with the most refusals, then those with the most uploads and storage."""
    shown = sorted(
        usages,
        key=lambda each: (
            not each.storage_refusal,
            -each.refusal_count,
            -each.upload_count,
            -(each.storage_bytes or 0),
        ),
    )[:max_row_count]
    rows = (
        [
            each.name,
            f"{each.share:g}",
            *(
                "-" if size is None else f"{size / 1e6:,.1f} MB"
                for size in (each.storage_bytes, each.max_storage_bytes)
            ),
            each.upload_count,
            each.refusal_count,
            *(
                f"{latency_s:g} s" if latency_s else "-"
                for latency_s in (each.p50_latency_s, each.p99_latency_s)
            ),
        ]
        for each in shown
    )
    print_table(["Federation", "Share", "Storage", "Limit", "Uploads", "Refusals", "p50", "p99"], rows)
    if len(usages) > len(shown):
        click.echo(f"'fedkin federation usage' lists all {len(usages):,} federations.")
    for each in shown:
        if each.storage_refusal:
            click.echo(f"REFUSED: {each.storage_refusal}.")
