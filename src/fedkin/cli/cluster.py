"""`fedkin cluster`: configure, start and inspect a cluster."""

import shlex
import signal
import time
from pathlib import Path

import click
from msgspec import UNSET

from fedkin.cli import archive
from fedkin.cli.cluster_finalize import finalize_upgrade
from fedkin.cli.cluster_kubernetes import export_to_kubernetes
from fedkin.cli.cluster_resize import resize_cluster
from fedkin.cli.cluster_status import show_status
from fedkin.cli.options.addresses import DEFAULT_PORT, parse_address
from fedkin.cli.options.admin import print_table
from fedkin.cli.options.cluster_directory import cluster_directory_option, new_cluster_directory_option
from fedkin.cli.options.parameter_types import DIRECTORY_PATH, FILE_PATH
from fedkin.client.admin.local_files import copy_local_files, list_saved_federations
from fedkin.cluster.config import is_loopback, load_config
from fedkin.cluster.etcd.member_state import write_bootstrap_marker
from fedkin.cluster.founders import bootstrap_if_founder
from fedkin.cluster.local.nodes import LocalNodes
from fedkin.cluster.network.tls import read_authority
from fedkin.cluster.predecessor import NO_ARCHIVE_FILE_NAME, list_extra_names, select_inherited_settings
from fedkin.cluster.provision import ClusterDirectory, write_secret
from fedkin.object_store import normalize_store_url
from fedkin.protocol.messages import MAX_NODE_COUNT

_NO_ARCHIVE_COST = (
    "so it has no continuous backup, a restore cannot know of all later revocations and erasures, and after "
    "a rollback of all disks it accepts revoked tokens and uses versions again"
)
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


command.add_command(show_status)
command.add_command(finalize_upgrade)
command.add_command(resize_cluster)
command.add_command(export_to_kubernetes)


@command.command("init")
@click.argument("addresses", nargs=-1, required=True, metavar="HOST[:PORT][@ZONE]...")
@new_cluster_directory_option
@click.option(
    "--data-directory",
    default="data",
    show_default=True,
    help="Where each node stores its data, absolute or relative to its node.toml.",
)
@click.option("--listen-host", help="The address that each node binds, such as 0.0.0.0.  [default: its HOST]")
@click.option(
    "--load-balancer",
    metavar="URL",
    help="The one endpoint for clients, as https://HOST[:PORT], or 'none' to drop that of --replaces.",
)
@_extra_name_option
@click.option("--tls", "force_tls", is_flag=True, help="Use TLS on loopback too. Elsewhere it is always on.")
@click.option(
    "--archive",
    "archive_url",
    metavar="URL",
    help=f"Where the nodes keep the continuous backup, revocations and erasures. {archive.ARCHIVE_HELP}",
)
@click.option(
    "--no-archive",
    "has_no_archive",
    is_flag=True,
    help="Run without a continuous backup, and without the detection of rolled-back disks.",
)
@click.option(
    "--replaces",
    "old_directory",
    type=DIRECTORY_PATH,
    help="The directory of a lost cluster. Its CA, archive, load balancer, extra names and node settings "
    "are kept.",
)
@click.option(
    "--ca-file",
    "ca_path",
    type=FILE_PATH,
    help="Your own CA's PEM certificate, followed by its issuers up to the root.  [default: a new CA]",
)
@click.option("--ca-key-file", "ca_key_path", type=FILE_PATH, help="That CA's unencrypted RSA or ECDSA key.")
def initialize_cluster(
    addresses: tuple[str, ...],
    directory: Path,
    data_directory: str,
    listen_host: str | None,
    load_balancer: str | None,
    extra_names: tuple[str, ...],
    force_tls: bool,
    archive_url: str | None,
    has_no_archive: bool,
    old_directory: Path | None,
    ca_path: Path | None,
    ca_key_path: Path | None,
) -> None:
    """Write the configuration, certificates and secrets of a new cluster.

    Give one address per node, an odd number of them. A node uses PORT (default 7400) for clients, and the
    next three ports for its peers, and for a resize PORT + 202 and PORT + 203. With a ZONE for every node,
    the cluster tolerates the loss of any zone, so each zone must be a minority of the nodes. One of --archive
    and --no-archive is required, unless --replaces supplies it.
    """
    if has_no_archive and archive_url is not None:
        raise click.UsageError("--archive and --no-archive exclude each other")
    if (ca_path is None) != (ca_key_path is None):
        raise click.UsageError("--ca-file and --ca-key-file require each other")
    if ca_path and old_directory:
        raise click.UsageError("--ca-file and --replaces exclude each other")
    members, files = [parse_address(address) for address in addresses], ClusterDirectory(directory)
    old_files, authority, settings = old_directory and ClusterDirectory(old_directory), None, {}
    if old_files:
        old_configs = old_files.load_configs()
        old_config, settings = old_configs[0], select_inherited_settings(old_configs)
        if len({member.host for member in members}) < len(members):  # Only one node could bind the port.
            settings.pop("monitoring_port", None)
        settings["replaces_cluster"] = True
        settings["replaced_endpoints"] = [each.get_endpoint(each.node_index) for each in old_configs]
        extra_names = (*extra_names, *list_extra_names(old_config))
        authority = old_files.load_authority() if old_config.tls else None
        if archive_url is None and not has_no_archive:
            archive_url = old_config.archive
            has_no_archive = not archive_url and (old_files.path / NO_ARCHIVE_FILE_NAME).exists()
    if archive_url is None and not has_no_archive:
        raise click.UsageError(
            "Add '--archive s3://BUCKET/PREFIX', '--archive DIRECTORY' or '--no-archive'. With the last, the "
            f"cluster has no archive, {_NO_ARCHIVE_COST}."
        )
    if ca_path and ca_key_path:
        authority = read_authority(ca_path, ca_key_path)
    hosts = [*(member.host for member in members), *filter(None, [listen_host])]
    tls = force_tls or bool(extra_names) or authority is not None or not all(map(is_loopback, hosts))
    if listen_host:
        settings["listen_host"] = listen_host
    if load_balancer:
        settings["public_endpoint"] = None if load_balancer == "none" else load_balancer.rstrip("/")
    if archive_url is not None:
        is_inherited = archive_url == settings.get("archive")
        archive_url = normalize_store_url(archive_url)
        if not is_inherited:
            files.create_archive_directory(archive_url, members)
        archive.probe_archive(archive_url)
    settings |= {"data_directory": data_directory, "archive": archive_url}
    files.create(members, tls=tls, extra_names=extra_names, node_settings=settings, authority=authority)
    if has_no_archive:
        write_secret(files.path / NO_ARCHIVE_FILE_NAME, b"")
    if old_files:
        copy_local_files(old_files.admin_path, files.admin_path)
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
    if archive_url:
        click.echo(f"Every node must be able to write to the archive {archive_url}.")
    else:
        click.echo(f"The cluster has no archive, {_NO_ARCHIVE_COST}. 'fedkin cluster archive set' adds one.")
    if old_files and (names := list_saved_federations(files.admin_path)):
        click.echo(f"Then restore each federation of the old cluster. These are known: {', '.join(names)}.")
    if settings.get("public_endpoint") and not load_balancer:
        click.echo(
            f"It keeps the load balancer {settings['public_endpoint']}, which must lead to the new nodes. A "
            "cluster for a rehearsal needs '--load-balancer none' instead."
        )


@command.command("bootstrap")
@click.option(
    "--config", "config_path", required=True, type=click.Path(path_type=Path), help="The node's node.toml."
)
@click.option(
    "--founders-file",
    "founders_path",
    type=FILE_PATH,
    help="For the Helm chart, and safe before every start. On an empty directory, print a random id, wait "
    "until this file has ids, and prepare the directory only if that id is among them.",
)
def bootstrap_node(config_path: Path, founders_path: Path | None) -> None:
    """Prepare a node's empty data directory for the first start of a new cluster.

    Run it once on each machine. Never put it in a start script: a node that lost its disk must start without
    it, and then recovers from the other nodes.
    """
    config = load_config(config_path)
    if founders_path is None:
        write_bootstrap_marker(config)
    else:
        signal.signal(signal.SIGTERM, signal.default_int_handler)  # Process 1 has no default action.
        if not bootstrap_if_founder(config, founders_path, click.echo):
            click.echo(f"Node {config.node_index} starts from its own data or recovers from the other nodes.")
            return
    click.echo(f"Prepared {config.data_path} for node {config.node_index} of a new cluster.")


@command.command("renew")
@cluster_directory_option
@_extra_name_option
def renew_certificates(directory: Path, extra_names: tuple[str, ...]) -> None:
    """Give every node a new key and certificate from the same CA. Clients need no change."""
    ClusterDirectory(directory).renew_certificates(extra_names)
    click.echo(
        f"Renewed. Copy every node's .pem files in {directory} to its host. Running nodes reload them."
    )


@command.command("move")
@click.argument("node_index", type=int, metavar="INDEX")
@click.argument("address", metavar="HOST[:PORT][@ZONE]")
@cluster_directory_option
def move_node(node_index: int, address: str, directory: Path) -> None:
    """Give one node a new address, with its old disk or an empty one."""
    ClusterDirectory(directory).move_node(node_index, parse_address(address))
    click.echo(
        f"Moved node {node_index}. Stop it, copy each node's directory to its host, start it at the new "
        "address without bootstrapping it, and restart the other nodes one at a time. If a majority moves at "
        "once and the cluster has an archive, run 'fedkin cluster archive confirm-move', except on clones."
    )


@command.command("up")
@click.option(
    "--nodes",
    "node_count",
    type=click.IntRange(1, MAX_NODE_COUNT),
    help="An odd number of nodes.  [default: as many as the directory holds, or 3]",
)
@new_cluster_directory_option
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
            _wait_for_archive(cluster)
            click.echo("Ready. Press Ctrl-C to stop.")
            _report_exits(cluster)
    except KeyboardInterrupt:
        click.echo("Stopped.")


def _wait_for_archive(cluster: LocalNodes) -> None:
    if cluster.is_waiting_for_archive(0):
        click.echo(
            "The nodes wait for the archive, and 'fedkin cluster status' says why. Bring it back, or run "
            "'fedkin cluster archive skip-check' or 'fedkin cluster archive reset'.",
            err=True,
        )
    while cluster.is_waiting_for_archive(0):
        time.sleep(0.5)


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
