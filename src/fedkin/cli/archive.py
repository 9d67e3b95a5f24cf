"""`fedkin cluster archive`: add, override and reset the archive."""

import asyncio
from pathlib import Path

import click

from fedkin.cli.options.admin import pass_admin_client
from fedkin.cli.options.cluster_directory import cluster_directory_option
from fedkin.client.admin import AdminClient
from fedkin.cluster.provision import ClusterDirectory
from fedkin.object_store import ObjectStoreError, check_conditional_writes, normalize_store_url, open_store

ARCHIVE_HELP = "A directory that all nodes share, or s3://BUCKET[/PREFIX][?endpoint=URL&region=NAME]."


@click.group("archive")
def command() -> None:
    """Add, override and reset the archive, which keeps revocations and the continuous backup."""


@command.command("set", epilog=f"URL: {ARCHIVE_HELP}")
@click.argument("url")
@cluster_directory_option
def set_archive(url: str, directory: Path) -> None:
    """Write the archive's URL into every node's configuration."""
    files, url = ClusterDirectory(directory), normalize_store_url(url)
    configs = files.load_configs()
    files.create_archive_directory(url, configs[0].members)
    probe_archive(url)
    files.update_settings({"archive": url})
    click.echo(
        "Copy every node.toml to its host, with that host's own edits, then restart one node at a time."
    )
    if configs[0].archive not in (None, url):
        click.echo("Unless it is a current copy of the old archive, then run 'fedkin cluster archive reset'.")


@command.command("skip-check")
@pass_admin_client
def skip_archive_check(admin: AdminClient) -> None:
    """Let nodes that wait for the archive after a start of all nodes serve without it.

    If their disks were rolled back, they accept revoked tokens and reuse versions until the archive returns.
    """
    admin.skip_archive_check()
    click.echo("The nodes serve now, and check the archive as soon as they reach it.")


@command.command("confirm-move")
@pass_admin_client
def confirm_cluster_move(admin: AdminClient) -> None:
    """Let the cluster write to the archive again after a majority of its nodes has moved at once.

    Never run it on clones: their changes would become real, and the originals would be suspended.
    """
    admin.confirm_cluster_move()
    click.echo("The nodes at these addresses are the real cluster, and write to the archive.")


@command.command("reset")
@pass_admin_client
def reset_archive(admin: AdminClient) -> None:
    """Give up an archive that is lost or outdated, and start a new chain for every federation.

    The nodes write to the archive in their node.toml, or go on without one if it has none.
    """
    admin.reset_archive()
    click.echo("Reset. Never resume from the old archive. 'fedkin cluster status' shows the new one.")


def probe_archive(url: str) -> None:
    """Only the nodes need access to the archive, and each of them repeats this check."""
    try:
        asyncio.run(check_conditional_writes(open_store(url)))
    except ObjectStoreError as error:
        click.echo(f"Warning: the archive is unchecked until the nodes start: {error}", err=True)
