"""`fedkin cluster status`."""

from contextlib import suppress

import click

from fedkin.cli.cluster_resize import describe_resize
from fedkin.cli.options.admin import json_option, pass_admin_client, print_json, print_table
from fedkin.cli.usage import print_usage
from fedkin.client.admin import AdminClient
from fedkin.client.admin.missing_changes import describe_unarchived_uploads
from fedkin.client.admin.saved_states import RolledBackError
from fedkin.protocol.archive import MAX_BACKUP_LAG_S
from fedkin.protocol.errors import FederationMovedError, NotFoundError, PermissionDeniedError
from fedkin.protocol.messages import ArchiveStatus, ClusterStatus

_MAX_USAGE_ROW_COUNT = 10


@click.command("status")
@json_option
@pass_admin_client
def show_status(admin: AdminClient, as_json: bool) -> None:
    """Show each node's state, and how many more nodes can be lost.

    Exits with 0 only if every node is ready, so that one of three or more can be taken down. Exits with 1
    without a quorum, with 3 while a node is not ready, with 4 while uploads are unrecoverable, with 5 while
    a move or restore is unfinished or a federation is rolled back or taken over, with 6 while a purge fails,
    and with 7 while the archive is unusable or its backup is over 60 s behind. A restored federation that
    only waits for `resume` is listed, and does not change the exit status.
    """
    status = admin.get_cluster_status()
    if as_json:
        print_json(status)
    else:
        _print_status(status)
    if status.archive and status.archive.is_start_waiting:
        raise SystemExit(7)
    if not status.has_quorum:
        raise SystemExit(1)
    if not as_json and (usages := admin.list_usage()):
        click.echo()
        print_usage(usages, _MAX_USAGE_ROW_COUNT)
    has_unarchived_uploads = _report_unarchived_uploads(admin, status)
    is_rolled_back = _report_rollbacks(admin, status) or bool(status.fenced_federations)
    if any(node.state != "ready" for node in status.nodes):
        raise SystemExit(3)
    if any(node.lost_upload_count for node in status.nodes):
        raise SystemExit(4)
    unfinished_names = status.importing_federations + status.paused_federations + status.pending_moves
    if is_rolled_back or has_unarchived_uploads or unfinished_names or status.backfilling_federations:
        raise SystemExit(5)
    if any(node.purge_state == "failing" for node in status.nodes):
        raise SystemExit(6)
    if (archive := status.archive) and (
        archive.errors
        or archive.unconfirmed_federations
        or archive.is_start_unchecked
        or _list_late_backups(archive)
    ):
        raise SystemExit(7)


def _report_unarchived_uploads(admin: AdminClient, status: ClusterStatus) -> bool:
    has_uploads = False
    for name in status.suspended_federations if status.archive else []:
        with suppress(PermissionDeniedError, NotFoundError):  # A viewer cannot read the plan.
            if not ((phase := admin.get_phase(name)).has_served and phase.archive_state == "unowned"):
                continue
            if (plan := admin.get_take_over_plan(name, checks_owner=False)).unarchived_sequences:
                click.echo(f"TAKEN OVER: {name}. {describe_unarchived_uploads(plan)}", err=True)
                has_uploads = True
            elif plan.chain_state == "unreachable" and status.archive and status.archive.errors:
                break  # Each further plan would wait for the same timeout.
    return has_uploads


def _report_rollbacks(admin: AdminClient, status: ClusterStatus) -> bool:
    """Compare each federation with its saved state, and update that. Return whether one is older."""
    names = [federation.name for federation in admin.list_federations()]
    messages = [
        f"federation {name!r} has served in this cluster, which has no record of it. Restore a backup, or "
        f"end this report with 'fedkin federation delete {name} --confirm {name}'"
        for name in admin.local_files.list_lost_federations(names)
    ]
    for name in [] if status.archive else names:
        try:
            admin.local_files.check_federation(name)
        except RolledBackError as error:
            messages.append(str(error))
        except (NotFoundError, FederationMovedError) as error:
            click.echo(f"Warning: {error}", err=True)
    with suppress(PermissionDeniedError):  # Only an owner can list tokens.
        messages += [
            f"token {token.name!r} was revoked, but is valid again. Run 'fedkin token revoke {token.name}"
            f"{f' --federation {token.federation}' if token.federation else ''}'"
            for token in ([] if status.archive else admin.list_revived_tokens())
        ]
    for message in messages:
        click.echo(f"ROLLED BACK: {message}.", err=True)
    return bool(messages)


def _print_status(status: ClusterStatus) -> None:
    rows = []
    for node in status.nodes:
        figures = [node.applied_position, node.repair_backlog, f"{node.fragment_bytes / 1e6:,.1f} MB"]
        state = node.state.replace("no_quorum", "no quorum") + ", slow" * node.is_slow
        identity = [node.index, node.endpoint, *([node.zone] if status.zones else [])]
        shown_figures = ["-"] * 3 if node.state == "unreachable" else figures
        rows.append([*identity, state, *shown_figures, node.release or "-"])
    zone_titles = ["Zone"] if status.zones else []
    print_table(
        ["Node", "Endpoint", *zone_titles, "State", "Position", "Repair backlog", "Fragments", "Release"],
        rows,
    )
    if status.has_quorum:
        click.echo(f"\nQuorum: yes. Further nodes that can be lost now: {status.tolerable_failure_count}.")
    else:
        click.echo("\nQuorum: NO. Uploads are refused until a majority of the nodes has joined.")
    if status.resize:
        click.echo("\n".join(describe_resize(status.resize)))
    if status.can_lose_any_zone:
        click.echo("Zones: any one zone can be lost now.")
    elif names := [zone.name for zone in status.zones if not zone.can_be_lost]:
        click.echo(f"Zones that CANNOT be lost now: {', '.join(names)}.")
    if lost_count := max(node.lost_upload_count for node in status.nodes):
        click.echo(
            f"LOST: at least {lost_count:,} uploads are unrecoverable. 'fedkin audit uploads' lists them."
        )
    for node in status.nodes:
        if node.purge_state == "pending":
            click.echo(f"Purge pending: node {node.index} may still hold erased or deleted data.")
        elif node.purge_state == "failing":
            click.echo(f"PURGE FAILING: node {node.index} holds erased or deleted data. See its log.")
    _print_scrub_status(status)
    _print_upgrade_status(status)
    _print_archive_status(status.archive, status.has_quorum)
    for name in status.fenced_federations:
        click.echo(f"ROLLED BACK or taken over: the archive has later records of {name} than this cluster.")
    for name in status.rehearsal_federations:
        click.echo(f"REHEARSAL: {name} is a detached copy, whose changes are not archived.")
    for name in status.suspended_federations:
        click.echo(f"SUSPENDED: {name} serves no client until 'fedkin federation resume'.")
    for name in status.backfilling_federations:
        click.echo(
            f"Federation {name} awaits the BACKFILL of its old uploads and history. If its move or restore "
            "from a file has stopped, repeat that command"
        )
    for name in status.importing_federations:
        click.echo(f"IMPORTING: {name} serves no client here. If its move or restore has stopped, repeat it.")
    for name in status.paused_federations:
        click.echo(
            f"PAUSED: {name} is being moved, and its clients wait. If the move has stopped, repeat it."
        )
    for name in status.pending_moves:
        click.echo(
            f"HANDED OVER: {name} may be served nowhere. Repeat 'fedkin federation move', or --cancel it."
        )


def _print_scrub_status(status: ClusterStatus) -> None:
    """A corrupt fragment counts as healthy until it is read."""
    ages_s = {node.index: node.scrub_age_s for node in status.nodes if node.state != "unreachable"}
    if indexes := [str(index) for index, age_s in ages_s.items() if age_s is None]:
        click.echo(f"Scrub: no complete pass over the fragments is known of the nodes {', '.join(indexes)}.")
    elif ages_s:
        age_s = max(age_s or 0.0 for age_s in ages_s.values())
        click.echo(f"Scrub: every node has ended a pass over its fragments within {age_s / 3600:.1f} hours.")


def _print_upgrade_status(status: ClusterStatus) -> None:
    indexes = [str(node.index) for node in status.nodes if node.max_level <= status.level]
    if not indexes:
        click.echo(
            "Upgrade: all nodes have the new release. Some of its fixes stay off until 'fedkin cluster "
            "finalize', which ends the way back to a release of the present level."
        )
    elif len(indexes) < len(status.nodes):
        click.echo(f"Upgrade: in progress. Nodes without the new release: {', '.join(indexes)}.")


def _print_archive_status(archive: ArchiveStatus | None, has_quorum: bool) -> None:
    if not archive:
        click.echo(
            "Archive: none, so there is no continuous backup, rolled-back disks go unnoticed, and a restore "
            "can undo revocations. See 'fedkin cluster archive set'."
        )
        return
    click.echo(f"Archive: {archive.url or 'missing from node.toml'}")
    for index, error in sorted(archive.errors.items()):
        click.echo(f"ARCHIVE FAILING on node {index}: {error}")
    if archive.is_start_waiting:
        click.echo("WAITING for the archive. 'fedkin cluster archive skip-check' starts without it.")
    if archive.is_start_unchecked:
        click.echo("UNCHECKED: the cluster has started without its archive, so it may be rolled back.")
    if archive.pending_federations:
        click.echo(f"Not archived yet: changes of {', '.join(archive.pending_federations)}.")
    for name in archive.unconfirmed_federations:
        click.echo(
            f"NOT ARCHIVED: {name} was restored from another cluster, and may be a rehearsal. Run 'fedkin "
            f"federation suspend {name}', and then 'resume' with --rehearsal, or with --trust-credentials if "
            "it is the real federation."
        )
    if lags_s := archive.backup_lags_s:
        click.echo(f"The continuous backup lacks the last {max(lags_s.values()):.0f} s at most.")
    if ages_s := archive.backup_check_ages_s:
        click.echo(
            f"All of it was written or reread within the last {max(ages_s.values()) / 3600:.1f} hours."
        )
    if late_names := _list_late_backups(archive):
        click.echo(f"BACKUP BEHIND: {', '.join(late_names)}.")
    # Without a quorum every backup fails, for the cause that the status has already named.
    for index, error in sorted(archive.backup_errors.items()) if has_quorum else []:
        click.echo(f"Node {index} is retrying a backup or restore: {error}")
    if archive.incomplete_backups:
        click.echo(
            f"The old uploads and history are not backed up yet: {', '.join(archive.incomplete_backups)}."
        )
    for kept in archive.kept_backups:
        count = sum(
            each.federation == kept.federation and each.directory >= kept.directory
            for each in archive.kept_backups
        )
        click.echo(
            f"KEPT for {max(0, kept.remaining_s) / 86_400:.1f} more days: the previous backup "
            f"{kept.directory} may have uploads that {kept.federation} lacks. To restore it, run 'fedkin "
            f"federation restore --from-archive {kept.federation}{' --previous' * count}' in another cluster."
        )


def _list_late_backups(archive: ArchiveStatus) -> list[str]:
    return sorted(name for name, lag_s in archive.backup_lags_s.items() if lag_s > MAX_BACKUP_LAG_S)
