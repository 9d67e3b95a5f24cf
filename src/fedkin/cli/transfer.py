"""The commands of `fedkin federation` that back up, restore and move a federation."""

from pathlib import Path

import click

from fedkin.cli.admin_options import (
    choose_client_route,
    client_route_options,
    format_time,
    json_option,
    pass_admin_client,
    print_json,
    print_table,
)
from fedkin.cli.parameter_types import EXISTING_FILE, FILE_PATH
from fedkin.client.admin import AdminClient
from fedkin.client.transfer import back_up_federation, move_federation, restore_federation, verify_backup
from fedkin.protocol.admin import RestoreGap
from fedkin.protocol.errors import FedkinError
from fedkin.protocol.transfer import ExportSummary


@click.command("backup")
@click.argument("name")
@click.argument("file", type=FILE_PATH)
@pass_admin_client
def write_backup(admin: AdminClient, name: str, file: Path) -> None:
    """Write a consistent copy of a running federation to FILE. An old FILE stays until it is complete."""
    summary = back_up_federation(admin, name, file, _print_progress)
    click.echo(f"Wrote {file} ({file.stat().st_size:,} bytes): {_describe_summary(name, summary)}")


@click.command("verify-backup")
@click.argument("file", type=EXISTING_FILE)
def check_backup(file: Path) -> None:
    """Check every byte of a backup, without a cluster."""
    definition, summary = verify_backup(file)
    click.echo(f"{file} is intact: {_describe_summary(definition.name, summary)}")


@click.command("restore")
@click.argument("file", type=EXISTING_FILE)
@pass_admin_client
def restore_backup(admin: AdminClient, file: Path) -> None:
    """Import a backup into a cluster of any size. Repeat the command to continue after an interruption."""
    name = restore_federation(admin, file)
    click.echo(f"Restored federation {name}")
    if admin.get_federation(name).phase == "suspended":
        _print_missing_data(admin, name)
        click.echo(f"It refuses all clients until you run: fedkin federation resume {name}")


@click.command("resume")
@click.argument("name")
@click.option("--confirm", metavar="NAME", help="The name again, instead of the prompt.")
@click.option("--undelete", is_flag=True, help="Resume it although it was deleted after the backup.")
@pass_admin_client
def resume_federation(admin: AdminClient, name: str, confirm: str | None, undelete: bool) -> None:
    """Repeat the logged credential changes that a restored federation lacks, and let it serve."""
    if admin.get_federation(name).phase == "suspended":
        _print_missing_data(admin, name)
        confirm = confirm or click.prompt("Type the federation's name to admit its clients")
    admin.resume_federation(name, confirm=confirm or name, undelete=undelete)
    click.echo(f"Federation {name} is active")


@click.command("restore-report")
@click.argument("name")
@json_option
@pass_admin_client
def show_restore_report(admin: AdminClient, name: str, as_json: bool) -> None:
    """List the uploads that a restored federation lacks. Each client's next upload reveals them."""
    report = admin.get_restore_report(name)
    if as_json:
        print_json(report)
        return
    click.echo(f"The backup ends at round {report.round_id}, {format_time(report.time_s)}")
    print_table(
        ["CLIENT", "CREDENTIAL", "BACKUP SEQUENCE", "BACKUP VERSION", "MISSING SEQUENCES"],
        (
            [
                gap.client_id,
                "valid" if gap.has_credential else "revoked",
                gap.restored_sequence,
                gap.restored_version,
                _describe_gap(gap),
            ]
            for gap in report.clients
        ),
    )


@click.command("move")
@click.argument("name")
@click.option(
    "--to", "destination_file", type=EXISTING_FILE, required=True, help="The destination's admin file."
)
@client_route_options
@pass_admin_client
def run_move(
    admin: AdminClient,
    name: str,
    destination_file: Path,
    endpoints: tuple[str, ...],
    ca_file: Path | None,
    system_ca: bool,
) -> None:
    """Move a running federation to a cluster of any size. Its clients follow with their present files.

    Repeat the command to continue after an interruption. The endpoint and CA options are those that the
    clients are to use at the destination.
    """
    with AdminClient.from_file(destination_file) as destination:
        urls, ca_certificate = choose_client_route(destination, endpoints, ca_file, system_ca)
        try:
            result = move_federation(admin, destination, name, urls, ca_certificate, _print_progress)
        except FedkinError as error:
            if error.is_retryable:
                click.echo("The move is not finished. Repeat the command to continue it.", err=True)
            raise
    if result.summary:
        click.echo(
            f"Moved {_describe_summary(name, result.summary)}; it was paused for {result.pause_s:.1f} s"
        )
    click.echo(
        f"Federation {name} is at {', '.join(urls)}. "
        "Keep the source running until every client has synced once."
    )


COMMANDS = (write_backup, check_backup, restore_backup, resume_federation, show_restore_report, run_move)


def _print_progress(text: str) -> None:
    click.echo(text, err=True)


def _print_missing_data(admin: AdminClient, name: str) -> None:
    report, missing = admin.get_restore_report(name), admin.find_missing_changes(name)
    click.echo(f"The backup lacks everything after round {report.round_id}, {format_time(report.time_s)}.")
    click.echo(f"Uploads: 'fedkin federation restore-report {name}' lists the missing ones by client.")
    click.echo(f"Changes that are logged in {admin.change_log_path}, and that 'resume' repeats:")
    for text, client_ids in {
        "erased": missing.erased_ids,
        "revoked": missing.revoked_ids,
        "enrolled or rotated": list(missing.token_hashes),
    }.items():
        click.echo(f"  {text}: {', '.join(client_ids) or 'none'}")
    if missing.is_deleted:
        click.echo("The federation was DELETED after the backup.")
    click.echo(
        "Repeat changes of settings yourself, and revocations, erasures and deletions that were made with "
        f"another admin file. {sum(gap.has_credential for gap in report.clients):,} tokens are valid."
    )


def _describe_summary(name: str, summary: ExportSummary) -> str:
    return (
        f"federation {name} with {summary.client_count:,} clients after {summary.upload_count:,} uploads, "
        f"at round {summary.round_id}, {format_time(summary.time_s)}"
    )


def _describe_gap(gap: RestoreGap) -> str:
    first = gap.restored_sequence + 1
    if gap.next_sequence is None:
        return f"any from {first}; it has not uploaded since"
    if gap.next_sequence == 0:
        return f"any from {first}; it did not continue its sequence"
    last = gap.next_sequence - 1
    return "none" if last < first else str(first) if last == first else f"{first} to {last}"
