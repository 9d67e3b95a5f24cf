"""What an I/O thread reads from a ClientHello before OpenSSL does."""

import random
import socket
import ssl

import numpy as np
import pytest

from fedkin.server.http import io_kernel
from tests.http.raw_client import RawClient

P_256, P_384, X25519 = b"\x00\x17", b"\x00\x18", b"\x00\x1d"
RETRY_REQUEST_RANDOM = bytes.fromhex("cf21ad74e59a6111")


def create_hello(further_groups):
    """Return a ClientHello with a key share of P-384, which is its first group."""
    context, outgoing = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), ssl.MemoryBIO()
    context.set_ecdh_curve("secp384r1")
    with pytest.raises(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname="a").do_handshake()
    hello = bytearray(outgoing.read())
    offset, groups_offset = 43, hello.index(b"\x00\x0a\x00\x04\x00\x02" + P_384)
    for size in (1, 2, 1):
        offset += size + int.from_bytes(hello[offset : offset + size])
    for start in (3, 7, offset, groups_offset + 2, groups_offset + 4):
        hello[start : start + 2] = (int.from_bytes(hello[start : start + 2]) + len(further_groups)).to_bytes(
            2
        )
    return bytes(hello[: groups_offset + 8] + further_groups + hello[groups_offset + 8 :])


def connect_to_node(cluster):
    return socket.create_connection((cluster.configs[0].member.host, cluster.configs[0].member.http_port), 60)


@pytest.mark.parametrize(("further_groups", "is_retried"), [(X25519 + P_256, True), (b"", False)])
def test_node_asks_for_p_256_only_if_the_client_has_it(cluster, further_groups, is_retried):
    with connect_to_node(cluster) as connection:
        connection.sendall(create_hello(further_groups))
        answer = connection.recv(43, socket.MSG_WAITALL)
    assert (answer[0], answer[5], RETRY_REQUEST_RANDOM in answer) == (22, 2, is_retried)


def test_node_survives_mutated_and_truncated_hellos(cluster):
    generator, hello = (
        random.Random(0),
        create_hello(P_256) + io_kernel._TAG_MARKER.tobytes() + b"0123456789ab",
    )
    for _ in range(300):
        mutated = np.frombuffer(hello[: generator.randint(1, len(hello) + 50)], np.uint8).copy()
        mutated[[generator.randrange(len(mutated)) for _ in range(8)]] = generator.choice([0, 127, 255])
        with connect_to_node(cluster) as connection:
            connection.sendall(mutated.tobytes())
            assert RawClient(cluster).send("GET", "/healthz").status == 200
