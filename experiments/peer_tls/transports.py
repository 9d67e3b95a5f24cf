"""Ways to run TLS on a blocking socket. Each returns a function that sends arrays and then fills others."""

import ctypes
import os
import ssl

from fedkin.cluster.network import libssl
from fedkin.cluster.network.channel import Channel, get_extents

BUFFER_BYTES = 2**18


def create_ssl_context(files, is_client):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT if is_client else ssl.PROTOCOL_TLS_SERVER)
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(files.ca_file)
    context.load_cert_chain(files.certificate_file, files.key_file)
    return context


def fill_arrays(read_into, arrays):
    for array in arrays:
        rest = array.data
        while len(rest):
            if not (count := read_into(rest)):
                raise ConnectionError
            rest = rest[count:]


def open_ssl_socket(connection, files, host):
    stream = create_ssl_context(files, host).wrap_socket(connection, not host, server_hostname=host)

    def transfer(sent, received):
        if sent:  # Joining costs a copy, and saves a release of the GIL for each array.
            stream.sendall(b"".join(sent))
        fill_arrays(stream.recv_into, received)

    return transfer


def open_ssl_memory(connection, files, host):
    """`ssl` on memory buffers, which needs as few system calls as the product."""
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    session = create_ssl_context(files, host).wrap_bio(incoming, outgoing, not host, host)

    def send_pending():
        rest = memoryview(outgoing.read())
        while len(rest):
            rest = rest[os.write(connection.fileno(), rest) :]

    def retry_call(function, *arguments):
        while True:
            try:
                return function(*arguments)
            except ssl.SSLWantReadError:
                send_pending()
                if not incoming.write(os.read(connection.fileno(), BUFFER_BYTES)):
                    raise ConnectionError from None

    def transfer(sent, received):
        if sent:
            retry_call(session.write, b"".join(sent))
            send_pending()
        fill_arrays(lambda target: retry_call(session.read, len(target), target), received)

    return transfer


def open_native(connection, files, host, write=BUFFER_BYTES, read=BUFFER_BYTES, read_ahead=0):
    library, context = ctypes.CDLL(os.environ["NATIVE_CHANNEL_LIBRARY"]), libssl.TlsContext(files)
    library.create_session.restype = ctypes.c_void_p
    arguments = connection.fileno(), bool(host), write, read, read_ahead
    session = ctypes.c_void_p(library.create_session(ctypes.c_void_p(context.pointer), *arguments))

    def transfer(sent, received):
        first, second = get_extents(*sent), get_extents(*received)
        if not library.transfer_extents(session, first.ctypes, len(first), second.ctypes, len(second)):
            raise ConnectionError

    return transfer


def open_channel(connection, files, host, suite=None, is_plain=False):
    context = libssl.TlsContext(files)
    assert not suite or libssl.libssl.SSL_CTX_set_ciphersuites(context.pointer, suite)
    channel = Channel(connection, None if is_plain else context, host)
    return lambda sent, received: channel.transfer(get_extents(*sent), get_extents(*received))


TRANSPORTS = {
    "ssl": (open_ssl_socket, {}),
    "ssl-memory": (open_ssl_memory, {}),
    "native": (open_native, {}),
    "channel": (open_channel, {}),
    "plain": (open_channel, {"is_plain": True}),
    "aes128": (open_channel, {"suite": b"TLS_AES_128_GCM_SHA256"}),
    "aes256": (open_channel, {"suite": b"TLS_AES_256_GCM_SHA384"}),
    "chacha20": (open_channel, {"suite": b"TLS_CHACHA20_POLY1305_SHA256"}),
    "unbuffered": (open_native, {"write": 0, "read": 0}),
    "write-buffer": (open_native, {"read": 0}),
    "read-buffer": (open_native, {"write": 0}),
    "read-ahead": (open_native, {"read": 0, "read_ahead": BUFFER_BYTES}),
    "buffers-64k": (open_native, {"write": 2**16, "read": 2**16}),
    "buffers-1m": (open_native, {"write": 2**20, "read": 2**20}),
}
