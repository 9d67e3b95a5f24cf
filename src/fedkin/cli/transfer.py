"""The commands of `fedkin federation` that back up, restore and move a federation."""

import sys
from pathlib import Path

import click

from fedkin.cli.options.admin import (
    choose_client_route,
    client_route_options,
    format_time,
    json_option,
    pass_admin_client,
    print_json,
    print_table,
)
from fedkin.cli.options.parameter_types import EXISTING_FILE, FILE_PATH
from fedkin.client.admin import AdminClient
from fedkin.client.admin.missing_changes import MissingChanges, describe_unarchived_uploads
from fedkin.client.transfer import (
    abandon_backfill,
    back_up_federation,
    cancel_move,
    list_omissions,
    move_federation,
    restore_federation,
    restore_from_archive,
)
from fedkin.client.transfer.backup_check import check_backup
from fedkin.client.transfer.backup_file import is_backup
from fedkin.client.transfer.page_streams import describe_lost_upload
from fedkin.migrations.client.legacy_logs import ChangeLog, read_change_log
from fedkin.protocol.admin import RestoreGap
from fedkin.protocol.errors import ConfigurationError, FedkinError, InvalidRequestError
from fedkin.protocol.take_over import describe_later_upload
from fedkin.protocol.transfer import ExportSummary, Omission

_confirm_option = click.option("--confirm", metavar="NAME", help="The name again, instead of the prompt.")


@click.command("backup")
@click.argument("name")
@click.argument("file", type=FILE_PATH)
@pass_admin_client
def write_backup(admin: AdminClient, name: str, file: Path) -> None:
    """Write a consistent copy of a running federation to FILE. No upload of an older backup is lost."""
    summary = back_up_federation(admin, name, file, _print_progress)
    click.echo(f"Wrote {file} ({file.stat().st_size:,} bytes): {_describe_summary(name, summary)}")


@click.command("verify-backup")
@click.argument("file", type=EXISTING_FILE)
def verify_backup(file: Path) -> None:
    """Check a backup as a restore would, without a cluster."""
    backup = check_backup(file)
    for receipt in backup.lost_receipts:
        _print_progress(describe_lost_upload(receipt))
    click.echo(f"{file} is intact: {_describe_summary(backup.definition.name, backup.summary)}")


@click.command("restore")
@click.argument("file", type=EXISTING_FILE, required=False)
@click.option(
    "--from-archive", "archived_name", metavar="NAME", help="Use this federation's continuous backup."
)
@click.option("--origin", "origin_id", metavar="ID", help="Choose among archived federations of one name.")
@click.option(
    "--previous", "previous_count", count=True, help="Use the archived backup before the latest. Repeatable."
)
@click.option("--replace", "replaces", is_flag=True, help="Delete the cluster's federation of that name.")
@click.option(
    "--accept-missing", is_flag=True, help="Restore a backup that is damaged, incomplete or far behind."
)
@pass_admin_client
def restore_backup(
    admin: AdminClient,
    file: Path | None,
    archived_name: str | None,
    origin_id: str | None,
    previous_count: int,
    replaces: bool,
    accept_missing: bool,
) -> None:
    """Import FILE, or the backup in the archive, into a cluster of any size.

    Repeat the command to continue after an interruption. It exits with 4 if it has left out a part of the
    backup in the archive.
    """
    is_new, omissions = True, list[Omission]()
    if file and not (archived_name or origin_id or previous_count):
        name = restore_federation(
            admin, file, replaces=replaces, accept_missing=accept_missing, on_progress=_print_progress
        )
    elif archived_name and not file:
        name = archived_name
        is_new = restore_from_archive(
            admin,
            name,
            replaces=replaces,
            origin_id=origin_id,
            previous_count=previous_count,
            accept_missing=accept_missing,
            on_progress=_print_progress,
        )
        omissions, is_final = list_omissions(admin, name)
        if not is_final:
            _print_progress(
                "The nodes go on with the older uploads. 'restore-report' will name any that are lost"
            )
    else:
        raise click.UsageError("Pass either FILE or --from-archive NAME.")
    click.echo(f"Restored federation {name}" if is_new else f"Federation {name} already has this backup")
    if admin.get_federation(name).phase == "suspended":
        _print_missing_changes(name, missing := admin.find_missing_changes(name))
        options = " --take-over" * bool(missing.plan.other_owner)
        options += " --keep-training" * missing.plan.needs_training_statement
        if missing.unknown_cause:
            click.echo("Repeat those changes yourself. --trust-credentials states that you have.")
            options += " --trust-credentials"
        click.echo(f"It refuses all clients until you run: fedkin federation resume {name}{options}")
        if missing.plan.other_owner:
            click.echo(
                f"That states that {missing.plan.other_owner} is stopped for good. To test this copy "
                f"instead, run: fedkin federation resume {name} --rehearsal"
            )
        if missing.plan.needs_training_statement:
            click.echo(
                "That lets the clients upload their training since the backup. To make them reload the "
                f"backup's models instead, run: fedkin federation resume {name}"
                f"{options.replace('--keep-training', '--discard-training')}"
            )
    _print_omissions(omissions)
    if omissions and not accept_missing:
        raise SystemExit(4)


@click.command("abandon-backfill")
@click.argument("name")
@_confirm_option
@pass_admin_client
def end_backfill(admin: AdminClient, name: str, confirm: str | None) -> None:
    """Give up the old uploads and history of a move or restore whose source is lost."""
    if (confirm or click.prompt("Type the federation's name to treat its missing rows as expired")) != name:
        raise InvalidRequestError(f"confirm must be the federation's name, {name!r}")
    abandon_backfill(admin, name)
    click.echo(f"Federation {name} expects no further uploads or history")


@click.command("suspend")
@click.argument("name")
@_confirm_option
@pass_admin_client
def suspend_federation(admin: AdminClient, name: str, confirm: str | None) -> None:
    """Treat this cluster's copy as restored: after a rollback, or if a move's other cluster is lost.

    It returns once the continuous backup has all uploads, and warns if the archive fails.
    """
    phase = admin.get_phase(name).phase
    click.echo(f"Federation {name} is {phase} here. Suspend it only if no other cluster serves it any more.")
    if (confirm or click.prompt("Type the federation's name to suspend it")) != name:
        raise InvalidRequestError(f"confirm must be the federation's name, {name!r}")
    admin.suspend_federation(name)
    click.echo(f"Suspended {name}. It refuses all clients until you run: fedkin federation resume {name}")


@click.command("resume")
@click.argument("name")
@click.option(
    "--confirm",
    "confirmations",
    metavar="NAME",
    multiple=True,
    help="The name again, instead of the prompt. Repeat it with a client's id to confirm another "
    "cluster's change of that client.",
)
@click.option(
    "--take-over",
    is_flag=True,
    help="State that the previous owner, which has not given the federation up, is stopped for good.",
)
@click.option(
    "--rehearsal",
    is_flag=True,
    help="Detach this copy for good, so that it cannot affect the real federation.",
)
@click.option(
    "--trust-credentials",
    is_flag=True,
    help="Resume it although no archive has all of its changes, or a move's destination may serve.",
)
@click.option(
    "--accept-missing",
    is_flag=True,
    help="Resume it although it lacks extensions, rollbacks, models, or latest or another cluster's uploads.",
)
@click.option("--undelete", is_flag=True, help="Resume it although it was deleted after the backup.")
@click.option(
    "--skip-erasure",
    "skipped_erasure_ids",
    metavar="CLIENT_ID",
    multiple=True,
    help="Keep this client's data, because its erasure was meant for a copy. It also skips an abandoned "
    "copy's change of its token. Repeatable.",
)
@click.option(
    "--skip-rollbacks",
    is_flag=True,
    help="Serve the backup's models and accept all training, although a later rollback replaced them.",
)
@click.option(
    "--keep-training",
    is_flag=True,
    help="Accept what the clients have trained since the backup, as after a loss or damage.",
)
@click.option(
    "--discard-training",
    is_flag=True,
    help="Refuse that training, as a rollback does. After 'restore --replace', one of the two is required.",
)
@click.option(
    "--change-log",
    "log_paths",
    type=EXISTING_FILE,
    multiple=True,
    help="A later backup, or a change log of release 0.4.0 or earlier. Repeatable.",
)
@click.option(
    "--accept-branch",
    "branch_ids",
    metavar="ID",
    multiple=True,
    help="Repeat the changes of a copy in a change log, because it was no rehearsal. Repeatable.",
)
@pass_admin_client
def resume_federation(
    admin: AdminClient,
    name: str,
    confirmations: tuple[str, ...],
    take_over: bool,
    rehearsal: bool,
    trust_credentials: bool,
    accept_missing: bool,
    undelete: bool,
    skipped_erasure_ids: tuple[str, ...],
    skip_rollbacks: bool,
    keep_training: bool,
    discard_training: bool,
    log_paths: tuple[Path, ...],
    branch_ids: tuple[str, ...],
) -> None:
    """Repeat the changes that a suspended federation lacks, and take it over from its previous cluster.

    It is refused while that cluster is seen to serve the federation. Unless that cluster has given it up,
    pass --take-over or --rehearsal; at a terminal, the prompt asks.
    """
    is_interactive = not confirmations and sys.stdin.isatty()

    def confirm_changes(missing: MissingChanges, is_permitted: bool) -> None:
        _print_omissions(missing.report.omissions)
        _print_missing_changes(name, missing, skipped_erasure_ids, skip_rollbacks)
        if not is_permitted or confirmations:
            return
        action = "start the rehearsal" if rehearsal else "repeat these changes and admit its clients"
        if missing.plan.other_owner and not rehearsal:
            click.echo(
                f"The federation belongs to {missing.plan.other_owner}, which may only be down or cut off. "
                "To test this copy, cancel and pass --rehearsal."
            )
            action = f"state that this owner is stopped for good, TAKE OVER, {action}"
        if click.prompt(f"Type the federation's name to {action}") != name:
            raise InvalidRequestError(f"confirm must be the federation's name, {name!r}")

    admin.resume_federation(
        name,
        confirm=name if name in confirmations or not confirmations else confirmations[0],
        take_over=take_over or (is_interactive and not rehearsal),
        confirmed_erasure_ids=None if is_interactive else confirmations,
        rehearsal=rehearsal,
        undelete=undelete,
        accept_missing=accept_missing,
        trust_credentials=trust_credentials,
        skipped_erasure_ids=skipped_erasure_ids,
        skip_rollbacks=skip_rollbacks,
        keep_training=keep_training,
        discard_training=discard_training,
        change_logs=[_read_changes(path, name, admin.get_phase(name).origin_id) for path in log_paths],
        accepted_branch_ids=branch_ids,
        confirm_changes=confirm_changes,
    )
    is_rehearsal = admin.get_phase(name).archive_state == "rehearsal"
    click.echo(
        f"Federation {name} is active{' as a REHEARSAL, whose changes are not archived' * is_rehearsal}"
    )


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
    _print_omissions(report.omissions)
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
@click.option("--skip-endpoint-check", is_flag=True, help="For endpoints that only the clients can reach.")
@click.option(
    "--cancel", "cancels", is_flag=True, help="Give up an unfinished move, and let the source serve."
)
@pass_admin_client
def run_move(
    admin: AdminClient,
    name: str,
    destination_file: Path,
    endpoints: tuple[str, ...],
    ca_file: Path | None,
    system_ca: bool,
    skip_endpoint_check: bool,
    cancels: bool,
) -> None:
    """Move a running federation to a cluster of any size. Its clients follow with their present files.

    Repeat the command to continue after an interruption. The endpoint and CA options are those that the
    clients are to use at the destination.
    """
    with AdminClient.from_file(destination_file) as destination:
        if cancels:
            phase = status.phase if (status := cancel_move(admin, destination, name)) else "deleted"
            advice = f": run 'fedkin federation resume {name}'" if phase == "suspended" else ""
            click.echo(f"Cancelled the move. Federation {name} is {phase} in the source{advice}")
            return
        urls, ca_certificate = choose_client_route(destination, endpoints, ca_file, system_ca)
        try:
            result = move_federation(
                admin,
                destination,
                name,
                urls,
                ca_certificate,
                _print_progress,
                checks_endpoints=not skip_endpoint_check,
            )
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
        f"Keep the source running while 'fedkin client list {name} --not-followed' lists clients there. "
        "Then delete the source's copy, which no later erasure reaches."
    )


COMMANDS = (
    write_backup,
    verify_backup,
    restore_backup,
    end_backfill,
    suspend_federation,
    resume_federation,
    show_restore_report,
    run_move,
)


def _read_changes(path: Path, name: str, origin_id: str) -> ChangeLog:
    if is_backup(path):
        entry = check_backup(path, accept_missing=True).create_log_entry()
        log = ChangeLog([entry] if (entry.federation, entry.origin_id) == (name, origin_id) else [])
    else:
        log = read_change_log(path, name, origin_id)
    if not log.entries:
        raise ConfigurationError(f"{path} is no change log or backup of this federation {name!r}")
    return log


def _print_progress(text: str) -> None:
    click.echo(text, err=True)


def _print_omissions(omissions: list[Omission]) -> None:
    if omissions:
        click.echo("The backup is DAMAGED or incomplete, so the restore has left out:")
    for omission in omissions:
        click.echo(f"  {omission.description}")


def _print_missing_changes(
    name: str,
    missing: MissingChanges,
    skipped_erasure_ids: tuple[str, ...] = (),
    skips_rollbacks: bool = False,
) -> None:
    report = missing.report
    click.echo(
        f"The backup lacks everything after round {report.round_id}, {format_time(report.time_s)}. "
        f"In it, {sum(gap.has_credential for gap in report.clients):,} tokens are valid."
    )
    click.echo(f"Uploads: 'fedkin federation restore-report {name}' lists the missing ones by client.")
    click.echo("Later changes, which 'resume' repeats:")
    for text, client_ids in {
        "erased": [client_id for client_id in missing.erased_ids if client_id not in skipped_erasure_ids],
        "revoked": missing.revoked_ids,
        "enrolled or rotated": list(missing.token_hashes),
    }.items():
        click.echo(f"  {text}: {', '.join(client_ids) or ('unknown' if missing.unknown_cause else 'none')}")
    for rollback in [] if skips_rollbacks else missing.rollbacks:
        click.echo(f"  rolled back to: {format_time(rollback.point_time_ms / 1000)}")
    for key, value in missing.settings.items():
        click.echo(f"  set {key} to: {value}")
    if missing.extension_count:
        click.echo(
            f"The backup lacks {missing.extension_count} extensions of the model, which clients "
            "may use. Before 'resume', repeat each 'extend' or 'extend-catalog' with the same file."
        )
        for extension in missing.extensions:
            click.echo(f"  extended to: {extension.summary}")
    if client_ids := missing.plan.unconfirmed_erasure_ids:
        click.echo(f"ANOTHER CLUSTER has made these changes of: {', '.join(client_ids)}.")
    if client_ids := missing.overriding_ids:
        click.echo(f"Changed in this copy since its suspension, which also stays: {', '.join(client_ids)}.")
    if missing.plan.unarchived_sequences:
        click.echo(describe_unarchived_uploads(missing.plan))
    if receipt := missing.plan.later_upload:
        click.echo(f"Warning: {describe_later_upload(name, receipt)}.")
    elif missing.may_lack_archived_uploads:
        click.echo(
            "This copy may be older than the archive. To keep later uploads, first back it up to a file, "
            f"and run: fedkin federation restore --from-archive {name} --replace"
        )
    if missing.is_deleted:
        click.echo("The federation was DELETED after the backup.")
    for warning in missing.local.warnings:
        click.echo(f"Warning: {warning}.")
    if missing.unknown_cause:
        click.echo(f"Changes after {format_time(missing.known_time_s)} are unknown: {missing.unknown_cause}.")


def _describe_summary(name: str, summary: ExportSummary) -> str:
    return (
        f"federation {name} with {summary.client_count:,} clients after {summary.upload_count:,} uploads, "
        f"at round {summary.round_id}, {format_time(summary.time_s)}"
    )


def _describe_gap(gap: RestoreGap) -> str:
    first = gap.restored_sequence + 1
    parts = [_describe_range(*each) for each in gap.skipped_ranges if each[0] < first]
    if gap.next_sequence is None:
        parts.append(f"any from {first}; it has not uploaded since")
    elif gap.next_sequence == 0:
        parts.append(f"any from {first}; it did not continue its sequence")
    elif gap.next_sequence > first:
        parts.append(_describe_range(first, gap.next_sequence - 1))
    parts += [_describe_range(*each) for each in gap.skipped_ranges if each[0] >= first]
    return ", ".join(parts) or "none"


def _describe_range(first: int, last: int) -> str:
    return str(first) if last == first else f"{first} to {last}"
