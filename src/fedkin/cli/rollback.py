"""`fedkin federation rollback`."""

import math
import re
import time
from datetime import datetime
from typing import Any

import click

from fedkin.cli.client_list import describe_client_ids, pass_client_ids
from fedkin.cli.options.admin import pass_admin_client
from fedkin.client.admin import AdminClient
from fedkin.protocol.replacement import RollbackPlan

_UNIX_TIME_PATTERN = re.compile(r"[0-9]{10}(\.[0-9]*)?")


def _parse_time(context: click.Context, option: click.Parameter, text: str | None) -> float | None:
    if text is None or _UNIX_TIME_PATTERN.fullmatch(text):
        return None if text is None else float(text)
    try:
        return datetime.fromisoformat(re.sub(r" UTC$", "Z", text)).timestamp()
    except (ValueError, OverflowError):
        raise click.BadParameter(f"{text!r} is neither like 2027-01-09T14:30:00Z nor a Unix time") from None


@click.command("rollback")
@click.argument("name")
@pass_client_ids
@click.option(
    "--to",
    metavar="TIME",
    callback=_parse_time,
    help="ISO 8601, such as 2027-01-09T14:30:00Z, or a Unix time. Without a zone, it is local time.",
)
@click.option("--to-round", metavar="ID", type=click.IntRange(min=0), help="The last round to keep.")
@click.option(
    "--allow-expired", is_flag=True, help="Blend the remaining inputs of a model that has expired ones."
)
@click.option("--dry-run", is_flag=True, help="Print what would change.")
@click.option("--confirm", metavar="NAME", help="The name again, instead of the prompt.")
@pass_admin_client
def rollback_federation(
    admin: AdminClient,
    name: str,
    client_ids: list[str],
    to: float | None,
    to_round: int | None,
    allow_expired: bool,
    dry_run: bool,
    confirm: str | None,
) -> None:
    """Give all clients, or CLIENT_IDS, a new version with the model that they had at a time or a round.

    Their later uploads stop being neighbors, and an upload that was trained from a replaced model is refused.
    """
    if (to is None) == (to_round is None):
        raise click.UsageError("give either --to or --to-round")
    target: dict[str, Any] = {"to": to, "to_round": to_round, "client_ids": client_ids or None}
    if dry_run or confirm is None:
        _print_plan(admin.plan_rollback(name, **target))
    if dry_run:
        return
    confirm = confirm or click.prompt("Type the federation's name to confirm")
    started_at = time.monotonic()
    status = admin.rollback_federation(name, confirm=confirm, allow_expired=allow_expired, **target)
    if not status.client_count:
        click.echo(f"Every client is already rolled back to round {status.round_id}")
        return
    click.echo(
        f"Rolled {status.client_count:,} clients back to round {status.round_id} "
        f"in {math.ceil(time.monotonic() - started_at)} s"
    )
    if status.inexact_count:
        click.echo(
            f"{status.inexact_count:,} models lack inputs that are expired, erased, revoked, "
            "unreadable or in another partition, or are an upload that had no model yet"
        )


def _print_plan(plan: RollbackPlan) -> None:
    click.echo(f"{plan.client_count:,} clients get the model that they had at round {plan.round_id}")
    if plan.unchanged_count:
        click.echo(f"{plan.unchanged_count:,} clients have it already")
    if plan.inexact_ids:
        click.echo(
            f"Inputs are erased, revoked or in another partition for {describe_client_ids(plan.inexact_ids)}"
            ", or the last upload had no model yet"
        )
    if plan.expired_ids:
        click.echo(
            f"Inputs have expired for {describe_client_ids(plan.expired_ids)}: this needs --allow-expired"
        )
