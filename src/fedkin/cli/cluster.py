"""`fedkin cluster`: configure, start and inspect a cluster."""

import shlex
import signal
import time
from collections.abc import Callable
from pathlib import Path
from urllib.parse import urlsplit

import click
from msgspec import UNSET

from fedkin.cli import archive
from fedkin.cli.options.admin import json_option, pass_admin_client, print_json, print_table
from fedkin.cli.options.cluster_directory import cluster_directory_option
from fedkin.cli.options.parameter_types import DIRECTORY_PATH
from fedkin.client.admin import AdminClient
from fedkin.client.admin.change_log import get_change_log_path
from fedkin.client.admin.change_tracker import RolledBackError
from fedkin.cluster.config import Member, is_loopback, load_config
from fedkin.cluster.etcd.member_state import write_bootstrap_marker
from fedkin.cluster.local.nodes import LocalNodes
from fedkin.cluster.provision import ClusterDirectory, create_member
from fedkin.object_store import normalize_store_url
from fedkin.protocol.errors import (
    ConfigurationError,
    ConflictError,
    FederationMovedError,
    NotFoundError,
    OutcomeUnknownError,
    UnavailableError,
)
from fedkin.protocol.files import write_atomically
from fedkin.protocol.messages import MAX_NODE_COUNT, ClusterStatus

DEFAULT_PORT = 7400

_extra_name_option = click.option(
    "--extra-name",
    "extra_names",
    multiple=True,
    metavar="HOST",
    help="Another DNS name or IP address for every node's certificate. Repeatable.",
)


@click.group()
def command() -> None:
    """Configure, start and inspect a cluster."""


command.add_command(archive.command)


@command.command("init")
@click.argument("addresses", nargs=-1, required=True, metavar="HOST[:PORT]...")
@cluster_directory_option
@click.option(
    "--data-directory",
    default="data",
    show_default=True,
    help="Where each node stores its data, absolute or relative to its node.toml.",
)
@click.option("--listen-host", help="The address that each node binds, such as 0.0.0.0.  [default: its HOST]")
@click.option("--load-balancer", metavar="URL", help="The one endpoint for clients, as https://HOST[:PORT].")
@_extra_name_option
@click.option("--tls", "force_tls", is_flag=True, help="Use TLS on loopback too. Elsewhere it is always on.")
@click.option(
    "--archive",
    "archive_url",
    metavar="URL",
    help=f"Where the nodes keep revocations and erasures for a restore. {archive.ARCHIVE_HELP}",
)
@click.option(
    "--replaces",
    "old_directory",
    type=DIRECTORY_PATH,
    help="The directory of a lost cluster. Its CA, which the clients trust, and its archive are kept.",
)
def initialize_cluster(
    addresses: tuple[str, ...],
    directory: Path,
    data_directory: str,
    listen_host: str | None,
    load_balancer: str | None,
    extra_names: tuple[str, ...],
    force_tls: bool,
    archive_url: str | None,
    old_directory: Path | None,
) -> None:
    """Write the configuration, certificates and secrets of a new cluster.

    Give one address per node, an odd number of them. A node uses PORT (default 7400) for clients, and the
    next three ports for its peers.
    """
    members = [_parse_address(address) for address in addresses]
    hosts = [*(member.host for member in members), *filter(None, [listen_host])]
    tls = force_tls or bool(extra_names) or not all(map(is_loopback, hosts))
    settings = {
        "data_directory": data_directory,
        "listen_host": listen_host,
        "public_endpoint": load_balancer and load_balancer.rstrip("/"),
        "replaces_cluster": old_directory is not None,
    }
    files = ClusterDirectory(directory)
    old_files = old_directory and ClusterDirectory(old_directory)
    authority = old_files.load_authority() if old_files and old_files.load_configs()[0].tls else None
    tls |= authority is not None
    if archive_url is not None:
        archive_url = normalize_store_url(archive_url)
        files.create_archive_directory(archive_url, members)
    elif old_files:
        archive_url = old_files.load_configs()[0].archive
    if archive_url:
        archive.probe_archive(archive_url)
    settings["archive"] = archive_url
    files.create(members, tls=tls, extra_names=extra_names, node_settings=settings, authority=authority)
    if old_files and (change_log_path := get_change_log_path(old_files.admin_path)).exists():
        write_atomically(get_change_log_path(files.admin_path), change_log_path.read_bytes(), mode=0o600)
    click.echo(f"Wrote a cluster of {len(members)} to {files.path}, with TLS {'on' if tls else 'off'}.\n")
    print_table(
        ["Copy this directory", "to this host"],
        [(directory / f"node-{index}", member.host) for index, member in enumerate(members)],
    )
    click.echo(
        "\nThen, in that directory on each host:\n"
        "  fedkin cluster bootstrap --config node.toml    # once, and only for this new cluster\n"
        "  fedkin serve --config node.toml\n\n"
        f"Back up {directory} and keep it off the nodes: it holds the admin token{' and the CA key' * tls}."
    )
    if not archive_url:
        click.echo(
            "The cluster has no archive, so a restore cannot know of later revocations and erasures. "
            "'fedkin cluster archive set' adds one."
        )


@command.command("bootstrap")
@click.option(
    "--config", "config_path", required=True, type=click.Path(path_type=Path), help="The node's node.toml."
)
def bootstrap_node(config_path: Path) -> None:
    """Prepare a node's empty data directory for the first start of a new cluster.

    Run it once on each machine. Never put it in a start script: a node that lost its disk must start without
    it, and then recovers from the other nodes.
    """
    config = load_config(config_path)
    write_bootstrap_marker(config)
    click.echo(f"Prepared {config.data_path} for node {config.node_index} of a new cluster.")


@command.command("renew")
@cluster_directory_option
@_extra_name_option
def renew_certificates(directory: Path, extra_names: tuple[str, ...]) -> None:
    """Give every node a new key and certificate from the same CA. Clients need no change."""
    ClusterDirectory(directory).renew_certificates(extra_names)
    click.echo("Renewed. Copy every node's .pem files to its host, then restart one node at a time.")


@command.command("move")
@click.argument("node_index", type=int, metavar="INDEX")
@click.argument("address", metavar="HOST[:PORT]")
@cluster_directory_option
def move_node(node_index: int, address: str, directory: Path) -> None:
    """Give one node a new address, with its old disk or an empty one."""
    ClusterDirectory(directory).move_node(node_index, _parse_address(address))
    click.echo(
        f"Moved node {node_index}. Stop it, copy each node's directory to its host, start it at the new "
        "address without bootstrapping it, and restart the other nodes one at a time."
    )


@command.command("up")
@click.option(
    "--nodes",
    "node_count",
    type=click.IntRange(1, MAX_NODE_COUNT),
    help="An odd number of nodes.  [default: as many as the directory holds, or 3]",
)
@cluster_directory_option
@click.option(
    "--port",
    type=click.IntRange(1, 65535),
    default=DEFAULT_PORT,
    show_default=True,
    help="The first port of a new cluster. Each node uses four.",
)
@click.option("--tls", is_flag=True, help="Use TLS in a new cluster.")
@click.option(
    "--archive",
    "archive_url",
    metavar="URL",
    help=f"{archive.ARCHIVE_HELP}  [default: the cluster's own, or DIRECTORY/archive]",
)
@click.option("--no-archive", "has_no_archive", is_flag=True, help="Run without an archive from now on.")
def run_local_cluster(
    node_count: int | None,
    directory: Path,
    port: int,
    tls: bool,
    archive_url: str | None,
    has_no_archive: bool,
) -> None:
    """Run a cluster on this machine until Ctrl-C. The same directory resumes the same cluster."""
    if has_no_archive and archive_url is not None:
        raise click.UsageError("--archive and --no-archive exclude each other")
    url = archive_url if has_no_archive or archive_url is not None else UNSET
    files = ClusterDirectory(directory)
    if files.admin_path.exists():
        config = files.load_configs()[0]
        node_count, tls = node_count or config.node_count, tls or bool(config.tls)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        with LocalNodes(
            node_count or 3, directory=directory, tls=tls, first_port=port, archive=url
        ) as cluster:
            print_table(
                ["Node", "Endpoint", "Log"],
                [
                    (index, endpoint, cluster.get_log_path(index))
                    for index, endpoint in enumerate(cluster.endpoints)
                ],
            )
            click.echo(
                f"\nFor other commands: export FEDKIN_ADMIN_FILE={shlex.quote(str(cluster.admin_path))}"
            )
            click.echo("Ready. Press Ctrl-C to stop.")
            _report_exits(cluster)
    except KeyboardInterrupt:
        click.echo("Stopped.")


@command.command("status")
@json_option
@pass_admin_client
def show_status(admin: AdminClient, as_json: bool) -> None:
    """Show each node's state, and how many more nodes can be lost.

    Exits with 0 only if every node is ready, so that it is safe to take one down. Exits with 1 without a
    quorum, with 3 while a node is not ready, with 4 while uploads are unrecoverable, with 5 while a move
    or restore is unfinished or a federation is older than the change log, and with 6 while a purge fails.
    A restored federation that only waits for `resume` is listed, and does not change the exit status.
    """
    status = admin.get_cluster_status()
    if as_json:
        print_json(status)
    else:
        _print_status(status)
    if not status.has_quorum:
        raise SystemExit(1)
    is_rolled_back = _report_rollbacks(admin)
    if any(node.state != "ready" for node in status.nodes):
        raise SystemExit(3)
    if any(node.lost_upload_count for node in status.nodes):
        raise SystemExit(4)
    if is_rolled_back or status.importing_federations or status.paused_federations or status.pending_moves:
        raise SystemExit(5)
    if any(node.purge_state == "failing" for node in status.nodes):
        raise SystemExit(6)


def _report_rollbacks(admin: AdminClient) -> bool:
    """Compare each federation with the change log, and update that. Return whether one is older."""
    names, changes = [federation.name for federation in admin.list_federations()], admin.changes
    rolled_back_names = [name for name in names if _report_rollback(changes.check_federation, name)]
    try:
        absent_names = sorted(changes.list_logged_names() - set(names))
        rolled_back_names += [
            name for name in absent_names if _report_rollback(changes.check_absent_federation, name)
        ]
        changes.log_deletions()
    except ConfigurationError as error:
        click.echo(f"Warning: {error}", err=True)
    # Only the registrations need a commit, so their failure must not prevent the checks.
    try:
        for name in sorted(set(names) - set(rolled_back_names)):
            _report_rollback(changes.renew_registration, name)
    except (UnavailableError, OutcomeUnknownError) as error:
        click.echo(f"Warning: cannot register the change log {changes.path}: {error}", err=True)
    return bool(rolled_back_names)


def _report_rollback(check_federation: Callable[[str], None], name: str) -> bool:
    try:
        check_federation(name)
    except RolledBackError as error:
        click.echo(f"ROLLED BACK: {error}.", err=True)
        return True
    except (ConfigurationError, ConflictError, NotFoundError, FederationMovedError) as error:
        click.echo(f"Warning: {error}", err=True)
    return False


def _parse_address(address: str) -> Member:
    try:
        parts = urlsplit(f"//{address}")
        if parts.netloc != address or parts.username is not None or not parts.hostname:
            raise ValueError("it is not a plain host")
        return create_member(parts.hostname, DEFAULT_PORT if parts.port is None else parts.port)
    except ValueError as error:
        raise click.BadParameter(f"{address!r} is not HOST, HOST:PORT or [IPV6]:PORT: {error}") from error


def _report_exits(cluster: LocalNodes) -> None:
    """Keep the other nodes running when one exits, since killing a node is a way to try out the cluster."""
    running = set(range(cluster.node_count))
    while running:
        time.sleep(0.5)
        for index in [index for index in running if not cluster.is_node_running(index)]:
            running.remove(index)
            config_path = shlex.quote(str(ClusterDirectory(cluster.directory).get_config_path(index)))
            click.echo(f"Node {index} exited. To restart it: fedkin serve --config {config_path}", err=True)
    raise click.ClickException(
        f"all nodes have exited. The log of node 0 ends with:\n{cluster.get_log_tail(0)}"
    )


def _print_status(status: ClusterStatus) -> None:
    rows = []
    for node in status.nodes:
        figures = [node.applied_position, node.repair_backlog, f"{node.fragment_bytes / 1e6:,.1f} MB"]
        state = node.state.replace("no_quorum", "no quorum") + ", slow" * node.is_slow
        rows.append(
            [node.index, node.endpoint, state, *(["-"] * 3 if node.state == "unreachable" else figures)]
        )
    print_table(["Node", "Endpoint", "State", "Position", "Repair backlog", "Fragments"], rows)
    if status.has_quorum:
        click.echo(f"\nQuorum: yes. Further nodes that can be lost now: {status.tolerable_failure_count}.")
    else:
        click.echo("\nQuorum: NO. Uploads are refused until a majority of the nodes has joined.")
    if lost_count := max(node.lost_upload_count for node in status.nodes):
        click.echo(
            f"LOST: at least {lost_count:,} uploads are unrecoverable. 'fedkin audit uploads' lists them."
        )
    for node in status.nodes:
        if node.purge_state == "pending":
            click.echo(f"Purge pending: node {node.index} may still hold erased or deleted data.")
        elif node.purge_state == "failing":
            click.echo(f"PURGE FAILING: node {node.index} holds erased or deleted data. See its log.")
    for name in status.suspended_federations:
        click.echo(f"SUSPENDED: {name} serves no client until 'fedkin federation resume'.")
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
