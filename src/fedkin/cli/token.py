"""`fedkin token`: create, list and revoke named tokens."""

from pathlib import Path

import click
import msgspec

from fedkin.cli.client_list import describe_client_ids
from fedkin.cli.options.admin import format_time, json_option, pass_admin_client, print_json, print_table
from fedkin.cli.options.parameter_types import FILE_PATH
from fedkin.cli.options.settings import parse_lifetime
from fedkin.client.admin import AdminClient
from fedkin.client.admin.admin_file import AdminFile
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.files import open_atomically
from fedkin.protocol.tokens import ROLES, Role, TokenInfo


@click.group("token")
def command() -> None:
    """Create, list and revoke named tokens with roles."""


@command.command("create")
@click.argument("name")
@click.option(
    "--role",
    type=click.Choice(ROLES),
    required=True,
    help="A viewer reads all but parameters. An operator also enrolls, rotates and revokes clients.",
)
@click.option("--federation", metavar="NAME", help="The only federation that the token can see.")
@click.option(
    "--expires",
    "lifetime_s",
    default="90d",
    show_default=True,
    metavar="DURATION",
    callback=parse_lifetime,
    help="Lifetime, such as 12h, or 'never'. It ends at the latest with that of the creating token.",
)
@click.option(
    "--output", type=FILE_PATH, help="Write a new admin file with the token, instead of printing it."
)
@json_option
@pass_admin_client
def create_token(
    admin: AdminClient,
    name: str,
    role: Role,
    federation: str | None,
    lifetime_s: float,
    output: Path | None,
    as_json: bool,
) -> None:
    """Create a token. It is shown only once, and works wherever the admin token does, within its role."""

    def register_token() -> tuple[str, TokenInfo]:
        return admin.create_token(name, role, federation=federation, lifetime_s=lifetime_s or None)

    if output and output.exists():
        raise ConfigurationError(f"--output {output} exists: choose another path")
    if output:
        try:
            with open_atomically(output, 0o600) as file:  # An unwritable path then creates no token.
                token, info = register_token()
                content = AdminFile(1, admin.endpoints, token, admin.ca_certificate, admin.node_endpoints)
                fields = msgspec.to_builtins(content).items()
                file.write(msgspec.toml.encode({key: value for key, value in fields if value}))
        except OSError as error:
            raise ConfigurationError(f"cannot write --output {output}: {error}") from error
    else:
        token, info = register_token()
    if as_json:
        print_json({"token": token, **msgspec.structs.asdict(info)})
    else:
        click.echo(f"Created the {role} token {name}. Expiry: {format_time(info.expires_at_s)}", err=True)
        click.echo(f"Wrote {output}" if output else token)


@command.command("list")
@json_option
@pass_admin_client
def list_tokens(admin: AdminClient, as_json: bool) -> None:
    """List the named tokens, including the latest that have expired or were revoked."""
    tokens = admin.list_tokens()
    if as_json:
        print_json(tokens)
        return
    print_table(
        ["NAME", "ROLE", "FEDERATION", "STATE", "EXPIRES", "CREATED BY"],
        (
            [
                each.name,
                each.role,
                each.federation or "(all)",
                each.state,
                format_time(each.expires_at_s),
                each.created_by,
            ]
            for each in tokens
        ),
    )


@command.command("revoke")
@click.argument("name")
@click.option("--federation", metavar="NAME", help="The token's federation, if several have such a token.")
@click.option(
    "--revoke-clients/--keep-clients",
    "revokes_clients",
    default=None,
    help="Whether to revoke the clients whose tokens it has issued. Its holder may have kept those tokens.",
)
@pass_admin_client
def revoke_token(admin: AdminClient, name: str, federation: str | None, revokes_clients: bool | None) -> None:
    """Revoke a token, and all that were created with it.

    Exits with 0 only once that is archived, no node accepts them, and no client token that they have issued
    is valid, unless you keep those.
    """
    descendants, issued_client_ids, moved_client_ids = admin.revoke_token(name, federation=federation)
    click.echo(f"Revoked {name}")
    for token in descendants:
        click.echo(f"Revoked {token.name}, which {token.created_by} has created")
    valid_client_ids = {key: client_ids for key, client_ids in issued_client_ids.items() if client_ids}
    for federation_name, client_ids in valid_client_ids.items():
        click.echo(f"Clients of {federation_name} with a token that it has issued: {' '.join(client_ids)}")
    for federation_name, client_ids in moved_client_ids.items():
        click.echo(
            f"Clients of the moved {federation_name} that it has given a token: {' '.join(client_ids)}"
        )
    for federation_name, client_ids in valid_client_ids.items() if revokes_clients else ():
        for client_id in client_ids:
            admin.revoke_client(federation_name, client_id, should_wait=False)
        click.echo(f"Revoked {describe_client_ids(client_ids)} of {federation_name}")
    if revokes_clients or (revokes_clients is None and not valid_client_ids):
        for federation_name in issued_client_ids:  # An earlier command may have failed before this wait.
            admin.wait_for_changes(federation_name)
    if moved_client_ids and revokes_clients is not False:
        raise click.ClickException(
            f"{name} is revoked, but this cluster cannot end the tokens of a moved federation. Rotate or "
            "revoke those clients in its new cluster, and repeat the command with --keep-clients"
        )
    if valid_client_ids and revokes_clients is None:
        raise click.ClickException(
            f"{name} is revoked, but its holder may have kept those clients' tokens. Rotate them, or repeat "
            "the command with --revoke-clients, or with --keep-clients if you trust the holder"
        )
