"""`fedkin cluster resize`. The nodes carry out a resize, and the command writes files and shows progress."""

import time
from collections import Counter
from pathlib import Path

import click

from fedkin.cli.options.addresses import parse_address
from fedkin.cli.options.admin import print_table
from fedkin.cli.options.cluster_directory import cluster_directory_option
from fedkin.client.admin import AdminClient
from fedkin.cluster.config import load_config
from fedkin.cluster.predecessor import NO_ARCHIVE_FILE_NAME
from fedkin.cluster.provision import ClusterDirectory, write_secret
from fedkin.cluster.resize_targets import get_http_address, plan_members
from fedkin.ledger.placement.configuration import create_configuration
from fedkin.protocol.errors import UnavailableError
from fedkin.protocol.members import Member
from fedkin.protocol.resize import ResizeRequest, ResizeStatus

_POLL_INTERVAL_S = 0.2
_LOAD_BALANCER_TIMEOUT_S = 30.0
_COUNT_INTERVAL_S = 5.0
"""The least time between two lines that differ only in the number of remaining uploads."""


@click.command("resize")
@click.argument("addresses", nargs=-1, metavar="HOST[:PORT][@ZONE]...")
@cluster_directory_option
@click.option("--cancel", "should_cancel", is_flag=True, help="Cancel the running resize, before its switch.")
@click.option(
    "--no-wait", "is_detached", is_flag=True, help="Begin the resize and exit. Repeat the command later."
)
@click.option(
    "--no-archive",
    "has_no_archive",
    is_flag=True,
    help="State, as in 'cluster init', that the cluster runs without an archive. It grows only after that.",
)
@click.option(
    "--accept-missing",
    "accepts_missing",
    is_flag=True,
    help="State that no disk with lost uploads will return. Most resizes make their loss final.",
)
def resize_cluster(
    addresses: tuple[str, ...],
    directory: Path,
    should_cancel: bool,
    is_detached: bool,
    has_no_archive: bool,
    accepts_missing: bool,
) -> None:
    """Add, remove or replace nodes while the cluster serves.

    Give the addresses of all nodes that the cluster shall have, an odd number of them. The command writes the
    directories of the new nodes, and waits until they have been started and the cluster has switched. The
    resize continues if the command ends: repeat it to follow the progress and update the files.
    """
    if should_cancel == bool(addresses):
        raise click.UsageError("give either the addresses of all nodes or --cancel")
    files, requested = ClusterDirectory(directory), list(map(parse_address, addresses))
    if should_cancel:
        _cancel_resize(files)
        return
    if has_no_archive and not files.load_configs()[0].archive:
        write_secret(files.path / NO_ARCHIVE_FILE_NAME, b"")
    while True:
        with AdminClient.from_file(files.admin_path) as admin:
            if not (status := _begin_resize(admin, files, requested, accepts_missing)).step:
                break
            _print_new_nodes(files, status)
            if is_detached:
                click.echo("The resize is running. Repeat this command to follow it and update the files.")
                return
            _update_files(files, _follow_resize(admin, status))
    click.echo(f"The cluster has the requested {len(status.members)} nodes.")
    if status.generation:
        click.echo(
            f"Copy each node-INDEX/node.toml in {directory} to its host: a node needs it after losing its "
            "disk, and no restart now. Removed nodes erase their data and exit. Disable their services."
        )


def describe_resize(status: ResizeStatus) -> list[str]:
    """Return a summary of a running resize, and a line for each node that delays it."""
    counts = Counter(node.state for node in status.target_nodes)
    summary = f"Resize to {len(status.target_members)} nodes, {status.step}: "
    summary += ", ".join(f"{count} {state}" for state, count in sorted(counts.items()))
    if remaining_count := max(node.remaining_upload_count for node in status.target_nodes):
        summary += f"; up to {remaining_count:,} uploads to copy"
    lines = [summary]
    for node, member in zip(status.target_nodes, status.target_members, strict=True):
        if cause := node.error or (
            "it is not running or not reachable" if node.state == "unreachable" else ""
        ):
            lines.append(f"  Node {node.index} ({get_http_address(member)}): {cause}")
    return lines


def _begin_resize(
    admin: AdminClient, files: ClusterDirectory, requested: list[Member], accepts_missing: bool
) -> ResizeStatus:
    """Return a status without a step if the cluster has the `requested` nodes."""
    status = admin.get_resize_status()
    if status.step:
        addresses = set(map(get_http_address, requested))
        new_members = [
            each for each in status.target_members if each.first_generation == status.last_generation
        ]
        if len(status.target_members) not in (len(requested), len(status.members)) or not addresses >= set(
            map(get_http_address, new_members)
        ):
            raise click.ClickException(
                f"a resize to {' '.join(map(get_http_address, status.target_members))} is running: "
                "repeat its command, or use --cancel"
            )
        return status
    _update_files(files, status)
    cluster_status = admin.get_cluster_status()
    down_nodes = [node.index for node in cluster_status.nodes if node.state == "unreachable"]
    generation = status.last_generation + 1
    if not (members := plan_members(status.members, requested, generation, down_nodes)):
        return status
    files.validate_members(members)
    is_stated = cluster_status.archive or (files.path / NO_ARCHIVE_FILE_NAME).exists()
    if len(members) > len(status.members) and not is_stated:
        raise click.ClickException(
            "the cluster has no archive. After a growth, a minority on snapshots from before it can then "
            "acknowledge uploads that are lost. Run 'fedkin cluster archive set', or add --no-archive"
        )
    lost_count = max(node.lost_upload_count for node in cluster_status.nodes)
    if lost_count and not accepts_missing and not _can_read_old_disks(status.members, members):
        raise click.ClickException(
            f"at least {lost_count:,} uploads are lost, and after this resize no earlier disk could bring "
            "them back. Start the nodes on such disks first, or add --accept-missing"
        )
    _verify_load_balancer(files, status.members, members)
    return admin.begin_resize(ResizeRequest(generation, members))


def _can_read_old_disks(current: list[Member], members: list[Member]) -> bool:
    source, target = create_configuration(current), create_configuration(members)
    generations = [member.first_generation for member in members[: len(current)]]
    return generations == [member.first_generation for member in current] and source.has_same_layout(target)


def _verify_load_balancer(files: ClusterDirectory, current: list[Member], members: list[Member]) -> None:
    """Before the last of the earliest machines leaves, the load balancer must reach one that stays."""
    url = load_config(files.get_config_path(0)).public_endpoint
    kept_generations = {
        index: old.first_generation
        for index, (old, new) in enumerate(zip(current, members, strict=False))
        if old.first_generation == new.first_generation
    }
    if not url or min(kept_generations.values()) == min(each.first_generation for each in current):
        return
    deadline = time.monotonic() + _LOAD_BALANCER_TIMEOUT_S
    while time.monotonic() < deadline:
        with AdminClient.from_file(files.admin_path) as admin:  # Each connection may reach another node.
            if admin.get_resize_status().answering_node_index in (None, *kept_generations):
                return
        time.sleep(_POLL_INTERVAL_S)
    addresses = " ".join(get_http_address(current[index]) for index in kept_generations)
    raise click.ClickException(
        f"the load balancer {url} has reached only machines that leave next. Make {addresses} its backends "
        "instead of those, and repeat this command"
    )


def _print_new_nodes(files: ClusterDirectory, status: ResizeStatus) -> None:
    if not (paths := files.write_new_nodes(status)):
        return
    rows = [(path.parent, get_http_address(status.target_members[index])) for index, path in paths.items()]
    print_table(["Copy this directory", "to this host"], rows)
    if url := load_config(files.get_config_path(0)).public_endpoint:
        click.echo(f"\nAdd these hosts to the load balancer {url} now. They pass its check once they serve.")
    click.echo(
        "\nThen, in that directory on each host, without a bootstrap:\n  fedkin serve --config node.toml\n"
    )


def _follow_resize(admin: AdminClient, status: ResizeStatus) -> ResizeStatus:
    """Print the progress, and return the status after the end. Exit if the resize is cancelled."""
    generation, printed_state, printed_lines, printed_at = status.last_generation, None, [""], 0.0
    while status.step and status.last_generation == generation:
        state = status.step, [(node.state, bool(node.error)) for node in status.target_nodes]
        is_due = time.monotonic() - printed_at >= _COUNT_INTERVAL_S
        if (lines := describe_resize(status)) != printed_lines and (state != printed_state or is_due):
            click.echo("\n".join(lines))
            printed_state, printed_lines, printed_at = state, lines, time.monotonic()
        time.sleep(_POLL_INTERVAL_S)
        try:
            status = admin.get_resize_status()
        except UnavailableError as error:
            click.echo(f"Warning: {error}", err=True)
    if status.generation < generation:
        raise click.ClickException("the resize was cancelled")
    return status


def _update_files(files: ClusterDirectory, status: ResizeStatus) -> None:
    """Generations repeat after a restore from copies. Addresses may differ, by a pending `cluster move`."""
    config = load_config(files.get_config_path(0))
    stored, current = (
        (each.generation, [member.first_generation for member in each.members]) for each in (config, status)
    )
    if stored != current:
        if config.generation >= status.generation:
            click.echo(f"The files in {files.path} described a resize that a restore has undone.", err=True)
        files.write_members(status)


def _cancel_resize(files: ClusterDirectory) -> None:
    with AdminClient.from_file(files.admin_path) as admin:
        if not (status := admin.get_resize_status()).step:
            raise click.ClickException("no resize is running")
        status = admin.cancel_resize(status.last_generation)
    click.echo(
        f"Cancelled. The cluster keeps its {len(status.members)} nodes. New ones erase their data and exit."
    )
