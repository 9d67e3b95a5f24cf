"""The addresses of a cluster's nodes."""

from typing import Annotated

import msgspec

Host = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9:][A-Za-z0-9.:_-]*\Z", max_length=253)]
Port = Annotated[int, msgspec.Meta(ge=1, le=65535)]
Zone = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9._-]*\Z", max_length=63)]


class Member(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The addresses and the zone of one node."""

    host: Host
    http_port: Port
    peer_port: Port
    etcd_client_port: Port
    etcd_peer_port: Port
    zone: Zone | None = None
    first_generation: Annotated[int, msgspec.Meta(ge=0, lt=2**23)] = 0
    """That of the resize which has added this machine. It tells apart the machines of one node index."""

    @property
    def ports(self) -> tuple[int, ...]:
        return self.http_port, self.peer_port, self.etcd_client_port, self.etcd_peer_port

    def get_address(self, port: int) -> str:
        return format_address(self.host, port)


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
