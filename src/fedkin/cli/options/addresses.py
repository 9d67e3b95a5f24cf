"""The addresses of nodes on the command line."""

from urllib.parse import urlsplit

import click

from fedkin.cluster.config import Member
from fedkin.cluster.provision import create_member

DEFAULT_PORT = 7400


def parse_address(address: str) -> Member:
    location, separator, zone = address.partition("@")
    try:
        parts = urlsplit(f"//{location}")
        if parts.netloc != location or not parts.hostname:
            raise ValueError("it is not a plain host")
        port = DEFAULT_PORT if parts.port is None else parts.port
        return create_member(parts.hostname, port, zone if separator else None)
    except ValueError as error:
        raise click.BadParameter(
            f"{address!r} is not HOST, HOST:PORT or [IPV6]:PORT, with an optional @ZONE: {error}"
        ) from error
