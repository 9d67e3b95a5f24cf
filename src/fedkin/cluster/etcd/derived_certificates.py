"""Certificates for the etcd of a loopback cluster without any: it had one node, or is older than 0.3.0.

Every node derives the same CA key from `peer_secret`, so they need no exchange and no writable directory.
"""

import ctypes
import functools
import hmac
import os

from cryptography.hazmat.primitives.asymmetric import ec
from msgspec.structs import replace

from fedkin.cluster.config import NodeConfig, TlsFiles
from fedkin.cluster.network.tls import CA_VALIDITY, create_authority, issue_certificate


def add_derived_certificates(config: NodeConfig) -> NodeConfig:
    """Return `config` with `etcd_tls`, if it needs one. Its files last as long as this process."""
    if config.node_count == 1 or config.certificate_files:
        return config
    files = _derive_files(config.peer_secret, config.cluster_id, config.node_index, config.member.host)
    return replace(config, etcd_tls=files)


@functools.cache
def _derive_files(peer_secret: str, cluster_id: str, node_index: int, host: str) -> TlsFiles:
    secret = hmac.digest(peer_secret.encode(), f"etcd CA {cluster_id}".encode(), "sha256")
    # 31 bytes are below the order of the curve.
    key = ec.derive_private_key(1 + int.from_bytes(secret[:31]), ec.SECP256R1())
    authority = create_authority(cluster_id, key)
    key_pair = issue_certificate(authority, node_index, [host], CA_VALIDITY)
    paths = map(_create_memory_file, (authority.certificate, key_pair.certificate, key_pair.key))
    return TlsFiles(*paths)


def _create_memory_file(content: str) -> str:
    """Return a path that only processes of the same user can open."""
    # `os` lacks this function if Python was built against glibc 2.26 or earlier. 1 is MFD_CLOEXEC.
    descriptor = ctypes.CDLL(None, use_errno=True).memfd_create(b"etcd-tls", 1)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), "memfd_create failed")
    os.write(descriptor, content.encode())
    # Outside this process's PID namespace, /proc has another number for it than `os.getpid`.
    return f"{os.path.realpath('/proc/self')}/fd/{descriptor}"
