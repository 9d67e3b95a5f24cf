"""`fedkin cluster finalize`."""

import click

from fedkin.cli.options.admin import pass_admin_client
from fedkin.client.admin import AdminClient


@click.command("finalize")
@pass_admin_client
def finalize_upgrade(admin: AdminClient) -> None:
    """End a rolling upgrade, and let the nodes write the formats of their new release.

    Every node must be ready and run that release. Afterwards no node can return to the previous one. Without
    an upgrade in progress, the command changes nothing.
    """
    click.echo(f"The cluster is finalized at level {admin.finalize_upgrade().level}.")
