"""What the administrator's commands share: the options for clusters and the output formats."""

import functools
import ssl
from collections.abc import Callable, Iterable, Sequence
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import click
import msgspec

from fedkin.cli.options.parameter_types import EXISTING_FILE, FILE_PATH
from fedkin.client.admin import AdminClient
from fedkin.client.http.endpoints import create_endpoint
from fedkin.protocol.errors import ConfigurationError

json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON.")


def pass_admin_client(callback: Callable[..., None]) -> Callable[..., None]:
    """Add the option `--admin-file` and pass its `AdminClient` as the first argument.

    The token is read from a file, since other users of a machine can see a process's arguments.
    """

    @click.option(
        "--admin-file",
        type=FILE_PATH,
        default="admin.toml",
        envvar="FEDKIN_ADMIN_FILE",
        show_default=True,
        show_envvar=True,
        help="File with the cluster's endpoints and admin token, written by 'fedkin cluster'.",
    )
    @functools.wraps(callback)
    def call_with_client(admin_file: Path, **arguments: Any) -> None:
        descriptions: list[str] = []

        def print_first_outage(description: str) -> None:
            if not descriptions:
                descriptions.append(description)
                click.echo(f"Warning: {description}", err=True)

        with AdminClient.from_file(admin_file, on_outage=print_first_outage) as admin:
            callback(admin, **arguments)

    return call_with_client


def client_route_options(callback: Callable[..., None]) -> Callable[..., None]:
    """Add the options of `choose_client_route`."""

    @click.option(
        "--endpoint",
        "endpoints",
        multiple=True,
        metavar="URL",
        help="Address that clients call, such as a load balancer's. Repeatable. Default: the admin file's.",
    )
    @click.option("--ca-file", type=EXISTING_FILE, help="CA that clients trust. Default: the cluster's.")
    @click.option("--system-ca", is_flag=True, help="Let clients trust their system's CAs instead.")
    @functools.wraps(callback)
    def call_with_options(*positional: Any, **arguments: Any) -> None:
        callback(*positional, **arguments)

    return call_with_options


def choose_client_route(
    admin: AdminClient, endpoints: Sequence[str], ca_file: Path | None, system_ca: bool
) -> tuple[list[str], str | None]:
    """Return the endpoints that clients call, and the CA that they trust."""
    if ca_file and system_ca:
        raise click.UsageError("--ca-file and --system-ca exclude each other")
    ca_certificate = _read_certificates(ca_file) if ca_file else None if system_ca else admin.ca_certificate
    return [create_endpoint(url, ca_certificate).url for url in endpoints or admin.endpoints], ca_certificate


def _read_certificates(path: Path) -> str:
    """Return only the certificates of a PEM file, which may also hold a private key."""
    try:
        certificates = ssl.create_default_context(cafile=path).get_ca_certs(binary_form=True)
    except OSError as error:
        raise ConfigurationError(f"--ca-file {path} is not a PEM certificate: {error}") from error
    if not certificates:
        raise ConfigurationError(f"--ca-file {path} holds no CA certificate")
    return "".join(map(ssl.DER_cert_to_PEM_cert, certificates))


def format_time(time_s: float | None) -> str:
    return "never" if time_s is None else f"{datetime.fromtimestamp(time_s, UTC):%Y-%m-%d %H:%M:%S} UTC"


def print_json(message: object) -> None:
    click.echo(msgspec.json.format(msgspec.json.encode(message)))


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    lines = [list(header), *([str(cell) for cell in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    click.echo("\n".join("  ".join(map(str.ljust, line, widths)).rstrip() for line in lines))
